# After a set-back, a backup of the lost history could stay the newest

Fixed.

**Found by** a model tester, by reading.

**How it showed.** A store is set back from version 3 to 1. A backup of the new version 2 is running while the table reaches a new version 3. It then counted as overtaken by the old backup of version 3, which `recover` took.

**Cause.** Versions were compared by their numbers alone.

**Fix.** The log must also have that version with the other backup's date.

**Test.** `BackupTest.aBackupOfAHistoryThatWasSetBackOvertakesNone`.
