# An import decoded a percent sign in fastparquet's folder

Fixed. A wrong value.

**Found by** a model tester, from public reports about other projects.

**How it showed.** fastparquet wrote the value `a%20b` into a folder's name as it is, and the table had `a b`.

**Cause.** Folders' names were decoded whatever their writer.

**Fix.** The import refuses such a file if its footer names fastparquet. Arrow reads that folder as `a b`, so either value would be a guess. `append` still decodes it, as its manual says.

**Test.** `FolderImportTest.aPercentSignInFastparquetsFolderIsNotTakenForAnEscape`.

**Cost.** None.
