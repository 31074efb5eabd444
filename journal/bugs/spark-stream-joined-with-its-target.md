# A MERGE in foreachBatch undid an update if the stream was joined with its target

Fixed. Found after the fix of clients/07. Breaks E3, B3.

**Found by** an independent test of the fixes.

**How it showed.** A stream was joined with its target, which Spark broadcast, and `foreachBatch` merged `n + 1`. An update of
`n` between the join and the `MERGE` was undone.

**Cause.** A batch comes as an RDD, and a broadcast is no part of an RDD's lineage.

**Fix.** In `foreachBatch`, a statement that reads an RDD also counts as having read what the stream's micro-batch read.
The same cause [had to be fixed](spark-rows-that-lose-their-origin.md) behind PySpark's `.rdd`.

**Test.** `ReadsOfTheTargetTest.aStreamThatIsJoinedWithItsTargetUndoesNoUpdate` and
`aStreamThatIsJoinedWithItsTargetBuildsOnItsOwnBatches`.

**Cost.** In such a stream, a second `MERGE`, `UPDATE` or `DELETE` from one batch conflicts with the first. An RDD that has
nothing to do with the batch is counted too. A statement that `foreachBatch` hands to a thread which is older than the batch is
not covered.
