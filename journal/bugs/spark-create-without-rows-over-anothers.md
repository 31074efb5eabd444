# A CREATE TABLE AS without rows succeeded over another statement's rows

Fixed. A gap in [the fix for new tables](spark-new-table-is-visible-before-its-rows.md). Breaks E2.

**Found by** the independent test of that fix.

**How it showed.** Two statements created one table at once. The one with rows committed, and the one without succeeded too, even as a
replacement. Also, `DROP TABLE` did not find a table that awaited its rows.

**Cause.** The statement took any first commit for its own. `DROP TABLE` asked whether the table exists as a `CREATE` does.

**Fix.** A statement that made no commit gets `conflict` if the table has one. `DROP TABLE` sees a table that awaits its rows.

**Test.** `NewTableTest.aQueryWithoutRowsFailsIfAnotherHasFilledItsTable` and `aTableWithoutItsRowsCanBeDropped`.

**Cost.** A statement without rows also fails if another client has appended to its table meanwhile.
