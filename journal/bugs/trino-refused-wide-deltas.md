# Trino refused an `int` column that DuckDB wrote as Parquet V2

Fixed for the cause below, which was found by reading Trino's decoder. The test has not been seen to fail without the fix.

**Found by** following a listed lead.

**Cause.** A delta may need more bits than its column, which Trino's 32-bit decoder does not expect.

**Fix.** Row groups whose bounds allow such deltas are decoded as 64-bit numbers, by a reader of their own.

**Test.** `OddFilesIT.deltasThatAreWiderThanTheirColumnAreRead`.

**Cost.** Those row groups are not skipped by that column's bounds.
