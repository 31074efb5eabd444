# A table that was damaged at the upgrade could later vanish unnoticed

Fixed. Broke the promise that a lost log is detected.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/11`: it was mended and used. When its log was removed, it answered 404.

**Cause.** Its record has no id, like that of a dropped table.

**Fix.** A milestone shows as well that the log has held a table.

**Test.** `MigrationTest.aTableThatWasDamagedAtTheMigrationCannotVanishLater`.

**Cost.** None.
