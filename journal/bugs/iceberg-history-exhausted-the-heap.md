# A long history of snapshots ended an Iceberg import in an OutOfMemoryError

Fixed. A crash.

**Found by** a model tester, with 100,000 snapshots at 256 MiB.

**Cause.** The whole metadata file became a tree, and the whole list of manifests was held.

**Fix.** The file is streamed, and only the current snapshot and columns are kept. If those and the properties pass a fortieth of the heap as text, the import is refused with `too_large`. The list of manifests is streamed too.

**Test.** `IcebergImportTest.aHistoryIsNeverHeldInMemory`.

**Cost.** The metadata file is read twice, and the list three times.
