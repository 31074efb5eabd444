# PyIceberg's filters gave wrong rows through manifests

Fixed for added and widened columns and for counts. Open for -0.0 and NaN. Listed as W13.

**Found by** an independent model reviewer, from a quirk in the manual.

**How it showed.** `k != 5` on an added column gave rows of null. `w > 0.1` missed a widened float. `count()` had the rows of a null partition. `x IN (0, 7)` misses -0.0.

**Cause.** PyIceberg filters by itself, and the catalog never sees the filter that it guards against in a plan.

**Fix.** A file that lacks a column, or holds a long or a double in 32 bits, is refused to PyIceberg, with the way on. Polars' own reader is right on both, and [names itself](../what-each-engine-reads.md).
Files of a null partition are listed under a spec without fields, so PyIceberg tests their rows for a count too.

**What is left.** No statistic tells -0.0 from 0.0. A refusal would have to read every floating-point column at each load, or cover every file whose bounds enclose zero, which is most tables with a double, for every scan. A malformed bound would fail only filters, but also the many that are right.

**Test.** `test_files_from_before_a_change_of_columns_are_kept_from_pyicebergs_filters`, `test_a_count_beside_a_null_partition_is_that_of_the_rows`, and the expected failure `test_a_list_finds_both_zeros`. The model test no longer spares PyIceberg the filters on widened columns.

**Cost.** PyIceberg's unfiltered scans of such files are refused too. For its loads, footers are read wherever the counts do not show values in every column.
