# Spark overwrote columns that have one of its internal names

Fixed. Breaks E1, E2.

**Found by** a new independent test of the clients and connectors.

**How it showed.** An `UPDATE` stored an operation's code in a column `__row_operation`, and positions in
`_tmp_metadata_row_index`.

**Cause.** Spark finds its own columns by name, and meets the table's first.

**Fix.** The reader asks for the second in upper case, which files match and Spark does not. A rewrite of a table with the
first, or with one of the three names that a `MERGE` adds, is refused.

**Test.** `ExactValuesTest.aColumnWithANameThatSparkUsesKeepsItsValues`.

**Cost.** Such tables need the row commands for `MERGE`, `UPDATE` and `DELETE`.
