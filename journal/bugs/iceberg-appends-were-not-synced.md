# Iceberg's appends were confirmed before their files were synced

Fixed. Not listed.

**Found by** an independent review, by reading. No power was cut.

**How it showed.** In a directory, a confirmed version's data files were never synced.

**Cause.** Neither Hadoop nor PyIceberg syncs a local file, and the coordinator only read it.

**Fix.** The coordinator syncs each file and its folders before it commits.

**Test.** `SparkAppendTest.appendedFilesAreSyncedInADirectory` records the process's syncs.

**Cost.** Two syncs a file, side by side. None on S3.
