# A reader by position swapped columns if its catalog claimed the name mapping

Fixed. Listed as known bug 7. Breaks E13.

**Found by** the test of the Iceberg catalog.

**How it showed.** With `header.Ledgerline-Name-Mapping=true`, Flink without the mapping option read one column's values
for another's, in a file without ids whose columns are out of order.

**Cause.** Iceberg's Flink and Arrow readers ignore the table's name mapping, and the catalog believed the header.

**Fix.** The header only makes a request count as Spark's. Such a file then comes with the empty delete file, which stops
every reader but Spark.

**Test.** `StockSparkTest.aReaderByPositionThatClaimsToApplyTheMappingSwapsNoColumns`.

**Cost.** Flink fails on these files, structs included, even where it has the mapping. The header no longer spares Spark
the delete file. Spark before 4.1 was not tried with it.

**Tried and failed.** Telling Flink with the mapping from Flink without. Both send the same request. A table property
that Flink SQL passes on, such as `include-column-stats`, would mark it, but any other job may set that too.
