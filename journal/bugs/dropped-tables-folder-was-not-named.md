# The folder with a dropped table's name held a live table

Fixed. Broke the durability of commits, with an operator who goes by the name.

**Found by** an independent tester of the operator's tools.

**How it showed.** `trial` was renamed, and a new `trial` was made and dropped. Removing `STORE/trial` destroyed the renamed table.

**Cause.** `drop` named no folder, and afterwards nothing could.

**Fix.** It names the folder. Why first tables keep `STORE/NAME` is [in the design](../backup.md#the-names-own-folder).

**Test.** `BackupCommandsTest.aRecoveryEndsTheFeedAndNoCommandLeavesATablesFolderInDoubt`.

**Cost.** One more request.
