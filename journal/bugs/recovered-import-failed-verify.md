# A sound imported table failed `verify --data` once it was recovered

Fixed. A false alarm.

**Found by** a model tester, with a folder whose files hold a column in 32 and in 64 bits.

**Cause.** Only a table's `root` told that its files may have narrower types, and a recovery drops the root.

**Fix.** The recovery records each column that has a narrower type as widened. That also serves the tables that were imported earlier.

**Test.** `RecoverTest.importedFilesMoveIntoTheTablesFolder`.

**Cost.** Such a table is treated as one whose columns were widened, though its files may all have the wider types.
