# Engines missed each other's rows in a CHAR column

Fixed. Breaks E2, W11, W12.

**Found by** a new independent test of the clients and connectors.

**How it showed.** Spark's `UPDATE` and `MERGE` missed a row that `append` had stored unpadded. `ledgerline delete` and
`merge` missed one that Spark had padded.

**Cause.** Only Spark pads a `CHAR(n)`, and not in the scans of an `UPDATE` or a
`MERGE`. `import` refused such columns, but
the connector made them.

**Fix.** The connector refuses a new `CHAR(n)` column, at any depth. In a table that has one already, no test of it rules out
a file or a row group, so Spark finds both spellings. Other engines still see such a column as the strings that are stored,
with their spaces. The scripts of clients/15 and clients/16 were replaced by copies that create their table over HTTP, as the
earlier release did through Spark.

**Test.** `ExactValuesTest.noNewColumnIsAChar` and `aCharColumnOfAnEarlierTableIsComparedAsItIsRead`.

**Cost.** `CHAR(n)` must become `STRING` or `VARCHAR(n)` in `CREATE TABLE`. Conditions on existing ones prune nothing.
A rewrite reads their values padded, as a query does, and stores them so.
