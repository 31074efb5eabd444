# Iceberg for Java read timestamps in milliseconds as 1970

Fixed. Listed as formats/15. Breaks E9, E11.

**Found by** the independent test of other formats.

**How it showed.** Spark read 2026 as 1970 from a registered pyarrow file, and a filter lost its rows. Text that was
stored as 16 bytes of binary was misread too.

**Cause.** Iceberg's Java readers decode a column as if they had written it. The check compared only logical types.

**Fix.** Each `Hazard` now says which engines it harms, and the catalog, the export and `verify --data` share them.
Iceberg for Java is refused a used column with milliseconds, with text and binary swapped, or of a fixed length. 31
stored forms, each with and without a dictionary, were read through PyIceberg, Iceberg on Spark, delta-rs, Polars and
Delta on Spark: every other form that `StoredTypes` lets pass was read rightly or failed. A repeated field outside a
list was not tried, and is refused.

**Test.** `StockSparkTest.formsThatIcebergLacksAreRefusedWhereTheyAreUsed`,
`ParquetCheckTest.aMisspelledColumnIsAProblemAndAFormThatOnlyOneEngineMisreadsIsANotice`.

**Cost.** Such files must be appended anew for Java clients.
