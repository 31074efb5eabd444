# A killed merge and a changed column stopped all packing

Fixed. Listed as changes/05. Breaks U3 and W15.

**Found by** an independent model tester.

**How it showed.** After a killed `update` and a rename, every `optimize` got `conflict` for an hour.

**Cause.** Packing reads the tasks of open merges, and passed on that merge's own conflict.

**Fix.** Such a merge can never commit, so it counts as having planned nothing.

**Test.** `PlannedFilesTest.aMergeThatAChangedColumnKeepsFromCommittingHasPlannedNothing`.

**Cost.** None.
