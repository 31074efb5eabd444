# False null counts from Polars made values null

Fixed. Breaks W2, E11 and D8.

**Found by** the author, from a lead that a sound partition of nulls was refused, and at the same time by the independent test of other formats.

**How it showed.** Polars 1.44 wrote 240,000 rows as one row group, with every second value null. `append`, `--register`, `query` and `verify --data` read all values as null, so an append or a merge lost them, and `delete` with `IS NULL` removed their rows.
A filter in PyIceberg found none. A stored partition column of only nulls was refused, and one with values passed for null.
After a conversion to Delta and an import, `verify --data` reported the count, and `--mend-statistics` left it if the column had bounds.

**Cause.** Polars counts the nulls of a dictionary column once for each page, which needs a `row_group_size` or `data_page_size` other than its default. Where that comes to the number of values, DuckDB does not read the chunk, and other readers skip it in filters.

**Fix.** Such a chunk still has bounds, which gives it away. The row commands read a copy of the file without statistics. The catalog and the export read the chunk's pages, and refuse a filter on the column, or the export, if it has a value.
In a Polars file with no bounds at all, every such chunk is in doubt. Where pages cannot be read, as with Brotli, their headers show whether there are several of a dictionary.
An import leaves out a count of only nulls if the file's statistics have no bounds, since a conversion to Delta copies it. Beside bounds, plans ignore it, and `--mend-statistics` takes out all that clashes.
A partition column whose count is too high, or has bounds beside it, is compared by its pages. The Spark connector already skips nothing by such a writer's footers.

**Test.** `ForeignStatisticsTest.aFalseCountOfNullsMakesNoValueNull`, `MisleadingFilesTest.aFileWhoseNullCountHidesValuesIsRefused`,
`test_a_filter_is_refused_where_a_false_null_count_would_hide_rows` and `test_null_counts_from_polars_neither_refuse_nor_confirm_a_null_partition`.
Without bounds: `MisleadingFilesTest.soIsOneWithoutBounds`, `test_a_false_null_count_without_bounds_hides_no_rows` and `ActionParserTest.anImportBelievesACountOfOnlyNullsOnlyFromAWriterOfBounds`.
Mending: `LogReplayTest.mendingDropsACountOfOnlyNullsThatTheColumnsOwnBoundsContradict`.

**Cost.** A sound `Enum` column of only nulls has bounds too, so its file is copied to be read. A false count in a struct refuses filters on all its members. An imported file without any bounds is not skipped for its columns of nulls.
Earlier imports need `--mend-statistics`, and so do new ones of files with bounds. Such a file loses that column's bounds, its number of records and its other counts of only nulls too. Without bounds, a false count still confirms a null partition value that was committed wrongly. `verify --data` gives no notice of false counts in footers.

**Tried and failed.** Taking an unread chunk for a false one refused sound `Enum` columns in structs and under Brotli (`test_a_sound_enum_of_nulls_is_served_in_a_struct_and_in_any_compression`).

**Bounds that an import leaves out.** A later independent test wrote such a count into a Delta log by hand, for a binary column. The import dropped the bounds that
contradicted it, and plans skipped the file. Such a count is now dropped with them (`ActionParserTest.norOneBesideABoundThatItLeavesOut`). No writer is known to log one.
`verify --data` finds it in an earlier import, which must then be made anew, since `--mend-statistics` no longer has the bounds.
