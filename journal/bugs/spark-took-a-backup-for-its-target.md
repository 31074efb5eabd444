# Spark took a copy of a table for the table that it wrote to

Fixed. Breaks E4, O6.

**Found by** an independent test of the operator's tools.

**How it showed.** `INSERT OVERWRITE t SELECT * FROM backup.t` succeeded, and kept the rows that had been appended since the backup. After a
delete, every write from the backup got `conflict`.

**Cause.** A copy keeps its table's id, and the connector knew a read of its target by the id alone.

**Fix.** It compares the location too.

**Test.** `OneVersionTest.aCopyOfTheTargetIsAnotherTable`.

**Cost.** Two catalogs whose coordinators spell one store's location differently now show two tables.
