# After a failed `saveAsTable`, `REPLACE TABLE` kept old rows

Fixed.

**Found by** a model tester.

**How it showed.** In a dynamic session, a `saveAsTable` failed on its table's name. The next `CREATE OR REPLACE TABLE`, of any table, replaced only the partitions that got rows.

**Cause.** The thread had a mark that told `saveAsTable` from `REPLACE TABLE`, and only the analysis cleared it.

**Fix.** [The mark belongs to the statement's own plan](../spark-partial-overwrites.md#one-plan-for-each-meaning), and a plan in doubt is refused.

**Test.** `FailSafeOverwriteTest.everySpelling` after an error, and `aPlanKeepsItsMeaningWhereverItRuns`.

**Cost.** Through Spark Connect, `writeTo(…).using(…).createOrReplace()` of a partitioned table in a dynamic session needs `partitionOverwriteMode = static`, or no `using`.
