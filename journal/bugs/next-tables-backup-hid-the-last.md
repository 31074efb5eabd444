# A backup of the next table of a name hid the earlier table's

Fixed. Broke the promise that earlier backups stay.

**Found by** an independent tester of the operator's tools.

**How it showed.** Both were version 1, and no option reached the first.

**Cause.** Backups were chosen by version number alone.

**Fix.** A version is known by table id, number and time. If several fit, `recover` lists them, and `--backup N` chooses. `backup` prints that number.

**Test.** `RecoverySourcesTest.backupsOfTwoTablesWithOneVersionAreToldApart`, `BackupModelTest`.

**Cost.** None.
