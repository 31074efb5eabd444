# Readers built on Arrow gave other years for far INT96 timestamps

Fixed. Listed as formats/05. Breaks E11, D8.

**Found by** the independent test of other formats.

**How it showed.** 9999 was read as 1816 by PyIceberg, and by delta-rs on an export.

**Cause.** Arrow decodes INT96 to 64-bit nanoseconds, which overflow. INT96 counted as safe.

**Fix.** PyIceberg is refused a used INT96 column unless its committed bounds lie within 1677 to 2262. The export reads
the column where they leave that open, and is refused only for a value outside. The case's script was replaced by one
that also takes a `PanicException` with the catalog's message for a refusal, since Polars wraps it so.

**Test.** `MisleadingFilesTest.int96TimestampsBeyondNanosecondsAreRefused`,
`test_int96_is_served_only_within_the_range_of_nanoseconds`.

**Cost.** The coordinator reads no data pages, so PyIceberg is also refused ordinary INT96 values that have no bounds:
in arrays and maps, or past the columns for which Delta keeps statistics. A table with far values cannot be exported
even for Spark until those files are appended anew.

**Tried and failed.** Keeping only delta-rs from such an export. Its SQL reads through column mapping, absolute URIs and
each of four reader features that were tried.
