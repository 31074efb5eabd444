# Spark's `DELETE FROM t` failed unless the partition columns came last

Fixed. Listed as faults/07. Breaks E2. Nothing was written.

**Found by** the fuzzer of the row commands.

**How it showed.** `INTERNAL_ERROR: Unexpected table relation`, on the manual's own example table.

**Cause.** A scan returns its partition columns last, so Spark puts a projection on it. Its planning of a delete without a condition takes only a bare scan.

**Fix.** `Replanning` drops that projection. No row is read there.

**Test.** `WholeFilesTest`, also through a view, under `EXPLAIN`, and with a `CHAR` column.

**Tried and failed.** By reasoning only: to return the columns in the table's order would copy each row of every scan that is not columnar.
