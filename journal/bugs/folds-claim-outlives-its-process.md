# A fold's claim outlives the work

Open.

**Found by** an independent model reviewer, by reading.

**How it shows.** If a coordinator claims a group of a merge's results and then restarts at the same address, or fails to store the fold, the merge's commit waits 10 s. It then lands without that fold. A fold that met a passing failure is not tried again.

**Cause.** A claim names an address, and counts for as long as any process lives there.

**Next.** Make folds jobs with leases that expire, or let results land without folds.

**Test.** `FoldedResultsTest.aCommitDoesNotWaitForAFoldThatItsClaimantGaveUp` is expected to fail.
