# A repeated `restore` command reported `version_expired`

Fixed. Listed as operator/10. Breaks C3.

**Found by** the independent test of the operator's tools.

**How it showed.** Run again with its key after the restored version had expired, it exited with 3.

**Cause.** The command described that version before it sent the restore.

**Fix.** With `--version`, only the restore itself refuses. `alter` takes `--idempotency-key` too, since its exit status
6 names a key to repeat with. With `--timestamp` an expired time still cannot be turned into a version.

**Test.** `CommandsTest.aRestoreOrAlterationIsKnownAgainByItsKey`.

**Cost.** None.
