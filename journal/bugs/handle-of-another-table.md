# A handle that was made for another table was accepted

Fixed. Listed as stress/13. Breaks C14.

**Found by** the independent stress test.

**How it showed.** A partitioned table then listed a file without a partition value.

**Cause.** A handle's sums and paths were checked, but not that its adds fit the table.

**Fix.** Its streams, partition values and roots are checked as those of lines are. Stored runs lie in their own table's
folder, so no other table finds them.

**Test.** `FittingActionsTest.aHandleThatWasMadeForAnotherTableIsRefused`.

**Cost.** A look-up in a small set for each add of a handle.

**Tried and failed.** The table's id in the handle would have changed its layout under running Spark jobs and workers.
