# PyIceberg fails on a file with a column that the table lacks

Open. Breaks E9.

**Found by** the independent test of other formats.

**How it shows.** A scan fails if a file without field ids has a column that is not the table's. No answer is wrong.

**Cause.** PyIceberg looks up every column of such a file in the name mapping, and fails on one that is missing. The
mapping is sent when the table is loaded, and only a plan reads footers, so the catalog does not know the name in time.

**On Iceberg's own tables.** Spark's `add_files` put the same file into a table of a Hadoop catalog. Spark reads it, and PyIceberg 0.11 fails with the same "Could not find field with name: extra".

**Why it stays.** PyIceberg compares exact names, so no entry of the mapping stands for all others, and a task carries no mapping. Reading every footer when a table is loaded has no bound.
Refusing the plan would stop `count()`, which sends the same request and opens no file.

**Test.** `test_a_column_that_the_table_lacks_is_ignored`, expected to fail.
