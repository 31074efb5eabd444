# Through Iceberg, a row got the list elements of the rows after it

Fixed. Listed as public/04.

**Found by** an independent model tester.

**How it showed.** Of `[10, 20]` and `[70]` in Spark's legacy format, `LIMIT 1` gave `[10, 20, 70]`.

**Cause.** Iceberg for Java misreads the levels of a list that repeats its element itself. Only a repeated field outside any list counted as a hazard.

**Fix.** Such a list, at any depth, is a hazard for Iceberg for Java, in plans, manifests and `verify --data`. Trino has its own reader, and is served the file if it names itself.

**Test.** `ManifestsTest.listsOfTwoLevelsAreRefused`, and `IcebergConnectorIT.listsOfTwoLevelsAreReadByATrinoThatNamesItself`. The model test has no lists.

**Cost.** Trino needs the header `Ledgerline-Engine` for such files.
