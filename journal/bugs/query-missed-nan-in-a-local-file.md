# `query` missed the NaN of a local Parquet file

Fixed.

**Found by** an independent tester, as a lead.

**How it showed.** Over pyarrow's file of 1.0 and NaN, `FROM 'a.parquet' WHERE x <> 1` gave no row, and `max(x)` gave 1.0.

**Cause.** Writers leave NaN out of a footer's bounds. DuckDB was told so only for a table's own files.

**Fix.** `LocalParquet` adds `can_have_nan` to each such file name, `read_parquet` and `parquet_scan` in a query, unless the call states it.

**Test.** `ForeignStatisticsTest.norDoesThatOfALocalFileWhichAQueryNames`.

**Cost.** Fewer of a local file's row groups are skipped by floating-point columns.
