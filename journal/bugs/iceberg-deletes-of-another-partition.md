# An Iceberg import applied position deletes of another partition

Fixed. A wrong answer, for a faulty writer's table.

**Found by** a model reviewer, against Iceberg's specification. The test reproduces it: Spark gives three rows, and the import gave two.

**Cause.** Deletes were matched by path and sequence number alone.

**Fix.** Such a table is refused. Leaving the deletes out would follow the specification, but Iceberg's readers apply those that name their one file.

**Test.** `IcebergImportTest.positionDeletesInAnotherPartitionThanTheirFileAreRefused`.

**Cost.** None to speak of.
