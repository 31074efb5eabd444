# DuckDB's null partition became the word NULL

Fixed. A wrong answer.

**Found by** a model tester, from public reports about other projects.

**How it showed.** DuckDB 1.4 wrote `dock=NULL/` beside `dock=7/`. An import, and an `append` that made the table, gave a text column without a null.

**Cause.** Only Hive's marker was known.

**Fix.** That word, in any letter case, is refused until `--null` says what stands for null. A file that stores the column decides for itself. Going by the footer's writer or by the other values' types would have been another guess.

**Test.** `FolderImportTest.theWordNullInAFoldersNameMeansWhatTheOptionSays` and `FolderColumnsTest.theWordNullIsRefusedUntilAnOptionSaysWhatItMeans`.

**Cost.** A folder in which the word is text needs the option too, and `append --register` takes no such file.
