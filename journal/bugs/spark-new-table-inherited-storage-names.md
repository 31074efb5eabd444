# CREATE TABLE AS from tables with column mapping wrote an unreadable table

Fixed. Listed as clients/13. Breaks E1, E2, B3.

**Found by** the independent test of the clients and connectors.

**How it showed.** A join of two imported tables gave two columns one physical name. The statement succeeded, and no engine
could read its files.

**Cause.** A query's columns keep their sources' metadata, which went into the new definition.

**Fix.** The connector strips `delta.columnMapping.*` from the columns that it defines, at every depth.

**Test.** `ExactValuesTest.aNewTableTakesNoStorageNamesFromItsQuery`.

**Cost.** None.
