# PyIceberg reads a null list of structs as an empty one

Open, in PyIceberg.

**Found by** the independent test of other formats.

**How it showed.** A null `array<struct>` came back as `[]`.

**Cause.** PyIceberg 0.11 drops the nulls when it projects such a list. Its own scan does the same to a Parquet file
with its own ids and no Ledgerline involved. Refusing would keep every table with such a column from it.

Iceberg 1.12 on Spark likewise misses NaN for `x > 5` and -0.0 for `x = 0` on its own tables. Through the catalog it
found both in Ledgerline's own files.

**Test.** `test_a_null_list_of_structs_stays_null`, expected to fail.
