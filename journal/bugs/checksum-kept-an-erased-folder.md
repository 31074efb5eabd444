# Hadoop's checksum kept a folder that was named after an erased value

**Found by** a model tester. Spark appended through Iceberg to a table in a directory, partitioned by the value. After `erase` had exited with 0, `email=VALUE/` was still there, with only `.NAME.parquet.crc` in it.

**Cause** Vacuum takes such a file only after a day and the retention, and only in the folder of Iceberg's writers. The erasure removed empty folders alone.

**Fix** The erasure's walk of the directory finds each `.NAME.crc` whose `NAME` is gone, whoever wrote it, and deletes it unless the log knows that path. A folder that holds any other file of a stranger's still stays, unnamed, until there is a [closing inventory](../erasure.md#what-is-still-missed).

**Cost** One look-up for each checksum file, and the paths of the stray ones in memory.

**Test** `ErasedCopiesTest.aFolderThatHoldsOnlyHadoopsChecksumsOfDeletedFiles`.
