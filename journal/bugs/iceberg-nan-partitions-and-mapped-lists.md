# Iceberg for Java fails on NaN partitions and on lists from mapped Delta tables

Open. Listed as known bug 33. Breaks E9.

**Found by** the test of the Iceberg catalog.

**How it showed.** The query fails. No answer is wrong.

**Cause.** The client takes only a JSON number for a floating-point partition value, and NaN is none. It applies the
name mapping only to a file without any ids, and Delta's column mapping gives ids to all but the members of arrays and
maps.

**Why it is open.** Both lie in the client. Tables with `delta.enableIcebergCompatV2` have member ids, which the catalog
now keeps.

**Test.** `StockSparkTest.aPartitionWhoseValueIsNaNCanBeRead`, expected to fail.
`anAddedColumnDoesNotTakeTheValuesOfOneThatDeltaDropped` shows the failure on lists.
