# A second Iceberg import showed null where a new column has a default

Fixed. A wrong answer.

**Found by** a model tester.

**How it showed.** Iceberg gained a column with an `initial-default`. A first import was refused, and a second one exited with 0 and gave null in the earlier rows.

**Cause.** Files that the table held were never judged again, though the verdict depends on the columns and the name mapping.

**Fix.** A commit notes the terms by which its files were judged. Under other terms, every footer is read as by a first import. See [the design](../imports-that-repeat.md).

**Test.** `IcebergImportTest.aSecondRunRefusesADefaultThatTheHeldFilesLack`.

**Cost.** A second import after a change of Iceberg's columns reads all footers.
