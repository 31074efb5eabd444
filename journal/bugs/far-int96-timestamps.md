# Readers built on Arrow gave other years for far INT96 timestamps

Fixed. Listed as formats/05. Breaks E11, D8.

**Found by** the independent test of other formats.

**How it showed.** 9999 was read as 1816 by PyIceberg, and by delta-rs on an export.

**Cause.** Arrow decodes INT96 to 64-bit nanoseconds, which overflow. INT96 counted as safe.

**Fix.** A used INT96 column must lie within 1677 to 2262, by its committed bounds or [its values](pyiceberg-unbounded-int96.md).
Otherwise PyIceberg is refused it, and so is an export into the table's own folder, which is meant for delta-rs and Polars too.
One into any other folder is [closed to those two](../export-caveats.md), and Spark and Delta Kernel read the right years.
The case's script was replaced by one
that also takes a `PanicException` with the catalog's message for a refusal, since Polars wraps it so.

**Test.** `MisleadingFilesTest.int96TimestampsBeyondNanosecondsAreKeptFromDeltaRsAlone`,
`test_int96_is_served_only_within_the_range_of_nanoseconds`.

**Cost.** Columns without bounds are read.

**Tried.** At first every export was refused, which kept it from the two readers that are right. Column mapping, absolute URIs and eight
other reader features do not stop delta-rs's SQL. `variantShredding` does, as it does for deletion vectors, and the test fails once delta-rs learns it.
