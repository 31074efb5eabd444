# `backup --check` left earlier backups damaged

Fixed. Broke the promise that it replaces damaged copies.

**Found by** an independent tester of the operator's tools.

**How it showed.** It succeeded silently, and the backup before it still failed to recover.

**Cause.** It walked only the newest version, and earlier manifests did not know the replacement's place.

**Fix.** `EarlierBackups` reads what every manifest needs. A reader takes any copy of the path with the right checksum. What cannot be mended fails the command, after the new backup is made.

**Test.** `LastingBackupsTest.aCheckMendsEarlierBackups` and `aCheckNamesAnEarlierBackupThatItCannotMend`.

**Cost.** `--check` walks every backup's entries.
