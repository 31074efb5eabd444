# Iceberg shows later columns in versions far back

Open. Listed as known bug 12.

**Found by** the test of the Iceberg catalog.

**How it showed.** `VERSION AS OF` more than 100 versions back gives a column that was added later, as null. Its other
values and its rows are right.

**Cause.** A client takes the schemas from the first, short list of snapshots, and only snapshots from the long one.

**Why it is open.** The short list would need every schema of the last 1,000 versions, so each query would read that
much history. Not attempted. `table@VERSION` is exact.

**Test.** `StockSparkTest.aVersionFarBackHasOnlyItsOwnColumns`, expected to fail.
