# `backup` succeeded without any data file

Fixed. Broke the promise to copy the files or fail.

**Found by** an independent tester of the operator's tools.

**How it showed.** All partition folders were symbolic links. The backup succeeded with a notice.

**Cause.** Listings leave links out, and a table without any file was taken for a synthetic one.

**Fix.** Entries go without their files only with `--allow-missing`. A listing decides that only in a folder without links, and a linked file is refused.

**Test.** `BackupCommandsTest.filesBehindLinksAreNotTakenForMissing`, `LastingBackupsTest.aTableThatHasLostAllItsFilesGetsNoFirstBackup`.

**Cost.** A synthetic table needs `--allow-missing`, for backup and recovery.
