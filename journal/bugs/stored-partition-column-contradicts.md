# Readers were served a file whose partition column contradicts its committed value

Fixed. Breaks E11, D8.

**Found by** the author of `verify --data`, by reading.

**How it showed.** PyIceberg gave the file's own value, where `query` gives the committed one.

**Cause.** PyIceberg prefers a column that a file holds, and so does Polars on an export where no folder names the value.
Iceberg for Java can skip row groups by that column's bounds. The check read no row groups.

**Fix.** The footer's bounds and null counts for partition columns are compared with the entry. Where they cannot confirm
it, the column's pages are read: for floating point, whose bounds leave NaN out, for cut bounds, and for missing statistics.
A contradiction refuses any scan that uses the column, and closes an export to Polars. Pages that cannot be checked keep
PyIceberg and Polars out, and Iceberg for Java too if a committed value is NaN, since it then takes the file's values.

**Test.** `test_a_file_that_holds_another_partition_value_is_refused`,
`test_a_stored_partition_column_without_statistics_is_refused`, `test_a_partition_column_that_bounds_cannot_confirm_is_read`,
`StockSparkTest.aFileThatHoldsAnotherPartitionValueIsRefusedWhereTheScanUsesIt`, and in `MisleadingFilesTest`
`polarsIsKeptFromAFileThatHoldsAnotherPartitionValue` and `aPartitionColumnWithoutStatisticsIsReadForPolars`.

**Cost.** One more read for each row group of such a column, when its footer is checked. Booleans, the `DELTA` encodings,
Brotli and Hadoop's LZ4 are not decoded, so those files are refused where their footer does not suffice.
