# Iceberg for Java fails on NaN partitions and on lists from mapped Delta tables

Partly fixed. Listed as known bug 33. Breaks E9.

**Found by** the test of the Iceberg catalog.

**How it showed.** The query fails. No answer is wrong.

**Cause.** The client takes only a JSON number for a floating-point partition value, and NaN is none. It applies the
name mapping only to a file without any ids, and Delta's column mapping gives ids to all but the members of arrays and
maps.

**Fix.** A file in a NaN partition is sent under the spec without fields, so the client takes the values from the file.
That needs a file that holds its partition columns, as Ledgerline's do.

**Why the rest is open.** Nothing that a catalog sends gives the client a NaN, or makes it map a file that has ids. Tables
with `delta.enableIcebergCompatV2` have member ids, which the catalog keeps.

**On Iceberg's own tables.** With Iceberg 1.12 on Spark and a Hadoop catalog, `add_files` of a file whose list has an id and whose element has none gives a table that fails with "is not in the store". Without the id it is read.
Its `SingleValueParser` writes NaN as `"NaN"`, and then refuses that text, so no catalog that plans scans can send one.

**Test.** `StockSparkTest.aPartitionWhoseValueIsNaNCanBeRead`. `aListInAFileFromAMappedDeltaTableCanBeRead` is expected to fail.
