# Iceberg showed later columns in versions far back

Fixed. Listed as known bug 12.

**Found by** the test of the Iceberg catalog.

**How it showed.** `VERSION AS OF` more than 100 versions back gave a column that was added later, as null.

**Cause.** A client takes the schemas from the first, short list of snapshots, and only snapshots from the long one.

**Fix.** The short list has the schemas of the last 1,000 versions. Columns are only added, so what was read of that
history is cached, and holds until the table has more columns.

**Test.** `StockSparkTest.aVersionFarBackHasOnlyItsOwnColumns`.

**Cost.** A coordinator's first load of a table, and its first after an added column, reads 1,000 versions of history.
