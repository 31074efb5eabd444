# One wrong bit made the upgrade deny a table

Fixed. Broke the promise that damage is detected.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/05`: an old table answered 404, and a new one took its name and folder.

**Cause.** The format byte of slot 0 was believed without its checksum.

**Fix.** If that object is damaged, any other slot or root shows that the folder holds an old log.

**Test.** `MigrationTest.aDamagedFormatByteDoesNotGiveATablesNameAway`.

**Cost.** None.
