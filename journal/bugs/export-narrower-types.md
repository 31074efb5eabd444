# Delta's readers missed rows of a widened decimal, or failed on it

The missed rows are fixed, and Polars still fails. Listed as field/04 and writers/03. Breaks D8 and D7.

**Found by** two independent model testers.

**How it showed.** After `decimal(9,2)` became `decimal(18,2)`, Spark's `fee < 25000000` missed the older rows. Polars failed on any widened decimal, and in a store whose path has a space.

**Cause.** The export took every type that fits the table's for readable. Spark cuts a filter's decimal to the file's integer, and delta-rs cuts a time to a file's milliseconds. Polars casts neither, and does not decode its table's URL.

**Fix.** `ReadableTypes` lists what each reader was seen to handle. A decimal that has outgrown its stored integer is refused, and milliseconds [close the log to delta-rs](../export-caveats.md).

**Still open, with no fix in an export.** Polars' own scanner fails, with no wrong row. The export names the cause and `use_pyarrow=True`.
Polars 1.44 hands `scan_parquet` the files' URIs, the partition columns, the statistics and the vectors. That is all that a log can affect.

- It does not hand over the log's schema, and its rules for casts are fixed. So two files with different decimals fail whatever the log says, and leaving one out loses rows.
- It opens the URIs without decoding them, and so fails in such a folder on delta-rs's own tables too. Absolute paths, paths through `..` and a symbolic link were tried, and all failed.

Delta on Spark also fails, with `fromIndex(0) > toIndex(-1)` and no wrong row, if a filter has a number that the bytes of an older file's decimal cannot hold. The model test lets that pass for such a filter.

Exporting rewritten copies of such files worked (b2a2693d), and was undone, since an export promises to copy no data. A refusal would take these exports from the readers that they serve.

**Test.** `ChangedTablesExportTest.aDecimalThatHasOutgrownItsStoredIntegerIsRefused`, `deltaRsIsKeptFromTimestampsInMilliseconds`, `anotherWidenedDecimalIsExportedAndNamedForPolars` and `aFolderThatPolarsCannotOpenIsNamed`. `polarsReadsAWidenedDecimal` and `deltaOnSparkFiltersByANumberThatAnOlderFilesDecimalCannotHold` are expected to fail.

**Cost.** Refused files must be rewritten before an export.
