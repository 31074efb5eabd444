# PyIceberg misses the NaN rows of pyarrow's files

Open. The rest of [Python's footers](python-footers-left-nan-out.md). Breaks E11.

**Found by** a model tester of that fix.

**How it showed.** After PyIceberg appended 1.0 and NaN, or such a file of pyarrow's was registered, `kg != 1` gave no row.

**Cause.** The footer's bounds leave the NaN out, and Arrow skips the row group by them.

**Not tried.** Refusing the filter for such a file, as [the export](export-missed-hidden-nans.md) refuses it. A plan would have to read the column, or refuse sound files too.

**Test.** `test_not_equal_finds_a_nan_that_the_footer_leaves_out` in `test_pyiceberg.py`, which is expected to fail.
