# A committed merge answered as an abandoned one

Fixed. Listed as log/02 and record/02. Breaks M4.

**Found by** the independent test of the log.

**How it showed.** Once cleanup's floor had passed its opening, a committed merge gave 404, which means abandoned.

**Cause.** The answer needed the merge's plan, which cleanup may have deleted.

**Fix.** The receipt of its commit decides. The plan is read if it is still there, and otherwise its numbers are given
as -1.

**Test.** `OneOutcomeTest.aCommittedMergeNeverLooksAbandoned`.

**Cost.** None.
