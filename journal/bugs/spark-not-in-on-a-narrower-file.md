# Spark's NOT IN skipped rows of a widened column

Fixed. Breaks E1 and E2.

**Found by** an independent model tester.

**How it showed.** After an `INT` was widened, `id NOT IN (1, 4294967298)` missed the id 2. The author then found that `=` missed a string that is not UTF-8.

**Cause.** Spark's Parquet reader cuts a list's values down to the file's type before it skips row groups. The connector handed it every filter but those known to be wrong.

**Fix.** It now hands over only filters that it can state exactly itself, on a list of types, and only for a file that stores the tested columns as those very types.

**Test.** `ExactValuesTest.aFilterKeepsItsValuesInAFileOfANarrowerType` and `aStringThatIsNotUtf8SkipsNoRowGroup`.

**Cost.** No row group is skipped in a narrower file, by a binary column, or by `LIKE '%…'`. The log still rules out files.
