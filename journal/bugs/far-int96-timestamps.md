# Readers built on Arrow gave other years for far INT96 timestamps

Fixed. Listed as formats/05. Breaks E11, D8.

**Found by** the independent test of other formats.

**How it showed.** 9999 was read as 1816 by PyIceberg, and by delta-rs on an export.

**Cause.** Arrow decodes INT96 to 64-bit nanoseconds, which overflow. INT96 counted as safe.

**Fix.** A used INT96 column must lie within 1677 to 2262, by its committed bounds or [its values](pyiceberg-unbounded-int96.md).
Otherwise PyIceberg is refused it, and so is an export. The case's script was replaced by one
that also takes a `PanicException` with the catalog's message for a refusal, since Polars wraps it so.

**Test.** `MisleadingFilesTest.int96TimestampsBeyondNanosecondsAreRefused`,
`test_int96_is_served_only_within_the_range_of_nanoseconds`. `aFarInt96TimestampCanBeExportedForSpark` is expected to fail.

**Cost.** Columns without bounds are read. A table with far values cannot be exported even for Spark until those
files are appended anew.

**Tried and failed.** Keeping only delta-rs from such an export. Its SQL reads through column mapping, absolute URIs and
each of eight reader features that it knows. Spark refuses `redirectReaderWriter-preview` too. `variantShredding` stops
delta-rs 1.5, but would give wrong years silently once it learns that standard feature.
