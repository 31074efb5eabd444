# With a slow clock at the sequencer, one keyed drop dropped two tables

Fixed. Breaks B4.

**Found by** the independent check of the clients' record.

**How it showed.** The sequencer's clock was five minutes slow. After 256 more creates and drops of a name, a rightly dated repeat of a drop took effect again. So did a create that had been refused.

**Cause.** Creates and a name's refusals were dated by the sequencer's clock alone. To a follower, the kept keys then seemed to reach back to before the request.

**Fix.** They are dated by the later of that clock and the store's, as commits are.

**Test.** `OneOutcomeTest.aSequencersSlowClockMakesNoOldCreateOrDropLookYoung`.

**Cost.** A create reads the store's clock, which the table's first commit did before.
