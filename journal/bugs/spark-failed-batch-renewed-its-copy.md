# A failed micro-batch made its stream's copy count as new

Fixed before any release. Shown by `verification/finds/clients/48`. Breaks rule 6 of [Spark's transactions](../../docs/spark.md#transactions).

**Found by** an independent tester of [the fix for rows from streams](spark-frames-from-copies-and-streams.md).

**How it showed.** A `foreachBatch` logged a line to a table, and failed before it had copied its batch. An overwrite of the source from the copy then removed that batch's rows.

**Cause.** Checking a write inside a batch moved all of the stream's copies to the batch's end.

**Fix.** Until a batch has ended, its position holds only for the places that it has filled, and is noted only by a write to its own source.

**Test.** `CopiesTest.aBatchThatFailsLeavesItsCopyAsOldAsItWas`.

**Cost.** None.
