# Spark skipped row groups of milliseconds by a rounded time

Fixed. Breaks E1.

**Found by** the author, by reading.

**How it showed.** In a file that stores milliseconds, `at < 1.5 ms` and `at <> 1.5 ms` would miss a row at 1 ms.

**Cause.** Spark's Parquet filters round the value down to the file's unit.

**Fix.** A filter with such a time skips no row groups. It still rules out files.

**Test.** `ExactValuesTest.aTimeIsNotRoundedToSkipRowGroupsOfMilliseconds`.

**Cost.** Such filters, and long lists of timestamps, read whole files.
