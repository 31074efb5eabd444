# A Spark job's log of its runs counted as a copy of its target

Fixed before any release. Shown by `verification/finds/clients/48`. Breaks rules 5 and 6 of [Spark's transactions](../../docs/spark.md#transactions).

**Found by** an independent tester of [the fix that follows collected rows into a write](spark-lost-track-of-copies.md).

**How it showed.** Each round of a job read its log, collected the target's newest id, loaded rows, and logged a frame. After another writer's commit, its appends and overwrites got `conflict`, and repeating the read did not help.
An overwrite from a staged frame also lost an append, if the frame came from an older copy and the job had glanced at the table since.

**Cause.** Any frame written after a read counted as a certain copy. Collecting the log so revived the old read. And a place with a known copy was not suspected of holding any other.

**Fix.** Such a copy is only suspected. It shares the read's own state, counts only for statements that read its place, and rules out no other copy.

**Test.** In `CopiesTest`, `aJobThatLogsItsRunsGoesOnOnceItHasReadAgain` and the two after it.

**Cost.** None.
