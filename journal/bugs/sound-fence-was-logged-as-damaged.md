# A sound fence was logged as damaged

Fixed. No client saw it.

**Found by** an independent model tester, as a lead.

**How it showed.** With slots that took seconds to land, a coordinator logged "fence is damaged: slot 70 was written after other contents", and loaded the table anew.

**Cause.** A replay had read a slot that came too late for its term. Another thread then learned of the fence that left it out, so the next number named a slot of the new term, which did not fit.
Loading a table allowed for that, and following its log did not.

**Fix.** If a term became known during a replay that fails, `TailReader` follows the log again from the state that it serves.

**Test.** `TakeoverRacesTest.aReaderThatHearsOfAFenceAmidSlotsThatItLeftOutSeesNoDamage`.

**Cost.** None.
