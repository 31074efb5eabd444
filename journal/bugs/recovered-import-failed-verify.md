# A sound imported table failed `verify --data` once it was recovered

Fixed. A false alarm.

**Found by** a model tester, with a folder whose files hold a column in 32 and in 64 bits.

**Cause.** Only a table's `root` told that its files may have narrower types, and a recovery drops the root.

**Fix.** The recovery records each column that has a narrower type as widened. That also serves the tables that were imported earlier.

**Test.** `RecoverTest.importedFilesMoveIntoTheTablesFolder`.

**Cost.** Such a table is treated as one whose columns were widened, though its files may all have the wider types.

**A slip in the fix,** found by a model tester. The history that a recovery stored said that the table came without column mapping. Java ignores that until a column is changed, but Python believed it, and refused files with a dropped column whose name was used again.
It now states the truth, which also serves the package of 0.5.0. `FieldIdsTest.aRecoveredImportStatesWhetherItCameWithMapping` tests it.
