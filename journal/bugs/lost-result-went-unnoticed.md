# A task's lost result went unnoticed, and a second one counted

Fixed. Shown by `verification/finds/core/22`. Breaks M1 and K4.

**Found by** an independent model tester.

**How it showed.** The store lost a confirmed result. The merge committed the next that was sent, and `verify` saw nothing.

**Cause.** Nothing else recorded that the task had a result.

**Fix.** A witness follows each result before it is confirmed. If the witness is there alone, a further result and the commit get `corrupt`, and `verify` names the object.

**Test.** `OneOutcomeTest.noSecondResultTakesThePlaceOfALostOne`.

**Cost.** A look and a small write for each result. Not timed.
