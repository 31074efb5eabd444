# An import of a table's subfolder brought deleted rows back

Fixed. A wrong answer.

**Found by** a model tester, from public reports about other projects.

**How it showed.** `import --from-parquet TABLE/data` gave seven rows for Iceberg's two.

**Cause.** A table's log was looked for only at or below the given folder.

**Fix.** Each folder above it is asked too, and above the targets of links to folders, for the logs of Delta, Iceberg, Hudi, Paimon, Spark's streams and Ledgerline.
Iceberg's position delete files, DuckLake's files and Databricks' commit markers are refused wherever they lie.

**What cannot be told.** Data files that lie apart from their table's log, or whose log the import may not list. Refusing every file that Iceberg wrote would also refuse a folder to which the live ones were copied.

**Test.** `FolderImportTest.aFolderInsideATableIsRefused` and `IcebergImportTest.aFolderInsideTheTableIsNoPlainFolder`.

**Cost.** Six listings for each folder above.
