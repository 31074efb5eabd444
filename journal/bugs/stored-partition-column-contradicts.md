# Readers were served a file whose partition column contradicts its committed value

Fixed. Breaks E11, D8.

**Found by** the author of `verify --data`, by reading.

**How it showed.** PyIceberg gave the file's own value, where `query` gives the committed one.

**Cause.** PyIceberg prefers a column that a file holds, and so does Polars on an export where no folder names the value.
Iceberg for Java can skip row groups by that column's bounds. The check read no row groups.

**Fix.** The footer's bounds and null counts for partition columns are compared with the entry. A contradiction refuses
any scan that uses the column, and closes an export to Polars. PyIceberg is also refused where there are no statistics.

**Test.** `test_a_file_that_holds_another_partition_value_is_refused`,
`test_a_stored_partition_column_without_statistics_is_refused`,
`StockSparkTest.aFileThatHoldsAnotherPartitionValueIsRefusedWhereTheScanUsesIt`,
`MisleadingFilesTest.polarsIsKeptFromAFileThatHoldsAnotherPartitionValue`.

**Cost.** No further read. Bounds cannot show a stray NaN, or text that differs only after they were cut. A value that
writers give no bounds for (NaN, infinity, over 256 bytes) passes without them. `verify --data` finds those.
