# A repeated `restore` command reported `version_expired`

Fixed. Listed as operator/10 and J42. Breaks C3.

**Found by** the independent test of the operator's tools.

**How it showed.** Run again with its key after the restored version had expired, it exited with 3.

**Cause.** The command turned its time or tag into a version before it sent the restore.

**Fix.** It sends the time or tag, and the receipt holds a digest of that. Only the sequencer refuses it, after the look for its key.

**Test.** `CommandsTest.aRestoreOrAlterationIsKnownAgainByItsKey`.

**Cost.** `restore --timestamp` and `--tag` need a coordinator of 0.4.0.
