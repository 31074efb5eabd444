# After a killed import, a renamed new column was null in some files

Fixed. A wrong answer.

**Found by** a model tester.

**How it showed.** An import was killed after its first copy, and Iceberg renamed the column that it was about to take over. The next import used that copy, which had the old name.

**Cause.** A copy's name left out the names of its fields, as if they never changed for a table. Only the commit fixes a new column's.

**Fix.** The name stands for the renames too. Copies that 0.5.0 made have other names, so the next import replaces them.

**Test.** `ImportsPropertyTest.aKilledImportsCopyIsNotUsedOnceItsNewColumnIsRenamed`.

**Cost.** Each later import reads the footers of the files that need other names.
