# Each repeat of a failed backup stored the same files again

Fixed. Broke the promise that a repeat copies only what is new.

**Found by** an independent tester of the operator's tools.

**How it showed.** Five runs left 2,000 copies of 400 files.

**Cause.** Each attempt had a folder of its own, and knew only the copies in the saved index.

**Fix.** Copies have [places that every attempt looks in](../backup.md#where-a-copy-lies).

**Test.** `LastingBackupsTest.aRepeatOfAFailedBackupStoresNoFileTwice`.

**Cost.** One more lookup for each new file.
