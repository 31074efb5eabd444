# Registered files were confirmed before they were synced

Fixed. The rest of the review's lead 8, after [Iceberg's appends](iceberg-appends-were-not-synced.md).

**Found by** an independent review, by reading. No power was cut.

**How it showed.** In a directory, `append --register` synced the log but not the files. A power cut could leave a confirmed version with empty or missing ones.

**Cause.** `cp`, pyarrow and DuckDB sync nothing, and the command only read their files.

**Fix.** `ForeignFiles` syncs each file and the folders above it, for both ways in. An import does so for Delta's files that have changed within the hour. The row commands, Spark and Python already sync what they write.

**Test.** `RepeatedRegistrationTest.aRegisteredFileIsSyncedWithItsNewFolders` and `LogReplayTest.anImportSyncsTheFilesThatDeltaHasJustWritten` record the process's syncs.

**Cost.** Two syncs a file, side by side. An import also asks each file's date. None on S3.

**Not chosen.** Syncing in every commit: a coordinator opens no data file for a plain commit, which may list millions. That writer stores its files, and so syncs them.
