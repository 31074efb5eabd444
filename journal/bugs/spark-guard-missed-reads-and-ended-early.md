# Spark's guard on untraced rows missed reads, and a glance lifted it

Fixed. What was left of [rows that lose their origin](spark-rows-that-lose-their-origin.md). Breaks E4, B3.

**Found by** the independent test of that fix. The author found the `MERGE` case by reading.

**How it showed.** An overwrite with collected rows removed another's append if they came from `toLocalIterator()`, or from `.rdd` of
a checkpoint or a cached table. So it did if a `first()`, an `explain()` or a read of another partition came in between, or if the
rows were joined with the table. `WHEN NOT MATCHED BY SOURCE` was not checked for appends either.

**Cause.** Only listed kinds of read counted, and nearly any later read took an earlier one's place. A statement that scanned its
target was taken to have seen all appends.

**Fix.** A read counts unless it is known to have stayed in Spark, and so does a job outside any query that reads a checkpoint or a
cache. It stops counting for later frames once the same query, or the whole table, has been collected again. Two exceptions keep loops
going. After a write has passed a read, asking the same again in any way will do. After a refusal, a query with the same steps as one of
the refused reads ends them all. An RDD is dated by its own id, so a later scan does not renew it. Appends count wherever a statement
would remove them.

**Test.** In `UntracedRowsTest`: `aJobOverACheckpointOrACacheIsRemembered`, `noOtherReadPassesForTheSameAgainEvenAfterARefusal`,
`aLaterScanDoesNotRenewAnRdd` and `aStatementThatAlsoScansTheTableLosesNoAppend`.

**Cost.** More conflicts on tables with several writers. A job that reads and merges key by key gets one when another writer changes a
file that an earlier round read. Its retry passes.
