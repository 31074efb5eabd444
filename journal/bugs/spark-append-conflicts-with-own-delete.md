# A Spark append of checkpointed rows conflicted with the job's own delete

Fixed. Caused by the fix of clients/06, and in no release. Breaks E3.

**Found by** an independent test of the fixes.

**How it showed.** A job checkpointed some rows, deleted them and appended them again. The append failed with `conflict`, which
left the rows deleted. The second of two appends from one checkpoint failed too.

**Cause.** An append that has read its target is taken for a `MERGE` that only inserts. Once reads were followed through
checkpoints and RDDs, plain appends met that test.

**Fix.** Only an append whose own plan scans its target states a version, as such a `MERGE` always does. It then states all
that it read.

**Test.** `ReadsOfTheTargetTest.rowsThatWereKeptAndDeletedCanBeAppendedAgain`. `twoInsertsOfAnAbsentKeyNeverLeaveItTwice` now
inserts with `MERGE`.

**Cost.** Such appends went unchecked, until [a later fix](spark-append-forgets-what-a-checkpoint-read.md) told own commits from others.
