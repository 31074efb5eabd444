# A plain append does not conflict on what its checkpointed rows read

Open. What is left of clients/07. Breaks E3.

**Found by** the independent review of [the fix for appends](spark-append-conflicts-with-own-delete.md).

**How it showed.** Two jobs each find a key absent, keep the result as a checkpoint or an RDD, and append it. Both succeed, and the
key is there twice, as in 0.2.0.

**Cause.** An append is checked only if its own plan scans the target.

**Test.** `ReadsOfTheTargetTest.twoPlainAppendsOfAnAbsentKeyNeverLeaveItTwice`, expected to fail.

**Tried and failed.** Following checkpoints and RDDs for appends stopped this, but then a job that keeps rows, deletes them and
appends them again conflicted with its own delete, and was left without them. That was worse, and was undone.
