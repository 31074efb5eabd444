# Ordinary INT96 timestamps and sound decimals were refused

Fixed. It came with the fixes for [far INT96 timestamps](far-int96-timestamps.md) and [false bounds](false-footer-bounds.md).
Breaks E9, D7.

**Found by** the author of those fixes.

**How it showed.** PyIceberg was refused INT96 timestamps without committed bounds, as in Spark's arrays and maps. The
export refused every decimal from Polars. No answer was wrong.

**Cause.** A footer has no bounds for INT96, and does not show whether its bounds for decimals are true.

**Fix.** The values are read. The coordinator reads an INT96 column when a scan first uses it, one page at a time within
its budget, and remembers the outcome. The export compares doubtful decimals with the bounds of their row groups.

**Test.** `test_int96_values_in_a_list_are_read_to_see_whether_they_can_be_served`,
`MisleadingFilesTest.decimalsFromPolarsAreExportedIfTheirBoundsAreTrue`.

**Cost.** Those columns are read once more. A page larger than the memory that plans may borrow is refused with `too_large`,
which says to raise `--memory`. At 256 MiB that is 13.8 MiB for the page before and after decompression, where writers
aim at 1 MiB. Snappy's library expands only whole pages. `anInt96PageLargerThanTheMemoryCanBeChecked` is expected to fail.
An Iceberg filter on Polars' decimals is still refused. The bounds of single pages are not compared.
