# A column that Delta's files have and its table lacks shows once it is added

Open, for a Delta table without column mapping. Delta's own readers do the same.

**Found by** a model reviewer, as a caveat that had left the manual. The test reproduces it.

**How it shows.** An imported file holds `note`, and the Delta table does not, as after a conversion with fewer columns. After `alter` adds `note`, that file's rows have the old values, and not null.

**Cause.** Delta's import reads no footer, so it does not know of the column. A folder's table has all columns of its files. An Iceberg table with such a file gets column mapping, or the file is copied with another name for the column.

| Option, weighed and not built | Flaw |
| --- | --- |
| Give every later column of an imported table a stored name of its own | Writers that go by the shown name would lose their values, and Polars the export, for every such table |
| Look for the name in the files' statistics | A conversion writes none for it |
| Read every footer, and give such a table column mapping | The likely fix. It costs a request for each file, where `--no-copies` on S3 now takes none |

**Test.** `DeltaOnSparkTest.aColumnThatDeltasFilesHaveAndItsTableLacksIsNullOnceItIsAdded` is expected to fail.
