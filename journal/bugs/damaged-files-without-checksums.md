# Damaged or swapped data files give wrong rows

Partly fixed. Listed as J15. Breaks K2 and K4.

**Found by** the author.

**How it showed.** A flipped bit in another writer's file changed a query's answer, and a rewrite would have given it checksums. So did one of a table's files in the place of another.

**Cause.** Only [Ledgerline's own checksums](../data-checksums.md) were tested, and they do not say which file this is.

**Fix.** The row commands test Parquet's page checksums, which parquet-java writes by default and DuckDB ignores. They refuse one of Ledgerline's files whose size is not the committed one. Python did both.

**Second reading.** An independent model reviewer found that a swap can be shown wherever Ledgerline writes, registers or copies the file, by a sum in its entry.

**Second fix.** An entry has no field for a sum, but a writer chooses its path. A plain sum in the name [would refuse a documented use](../data-checksums.md#where-the-sum-lives): replacing a file and adding its path again.
So the name's UUID holds the file's sum and a seal of the entry's size and time (`FileIdentity`). While the entry is its writer's, the row commands, `verify --data`, Python, Spark and Trino refuse any other file. A later entry breaks the seal, and may have any file.

**Still open.** Files whose names Ledgerline did not choose: those that were registered, imported or plainly committed. They can be swapped unseen, and damaged unseen if they have no checksums, as from pyarrow and DuckDB.
A sum for the first two needs a new field in runs, plans and the feed, and so a new format. That was not built. A plain commit reads no file, and has no sum to record.
Iceberg's and Delta's readers open files themselves, and `backup` copies a swapped file, which its readers then refuse.

**Test.** `DamagedFilesTest.anotherWritersPageChecksumsAreTested`, `anotherOfTheTablesFilesInAFilesPlaceIsRefused`, `soIsOneWithTheSameSizeAndStatisticsUntilItIsCommitted` and `soIsAnotherWritersFile`, and a swap each in the tests of Python, Spark and Trino. `aDamagedFileWithoutAnyChecksumIsRefused` is expected to fail.

**Cost.** Another writer's footer is parsed once more, and a file with page checksums is read whole. Spark reads the tail of each part's file once more.
A name has 60 random bits beside the two sums. Python's `append` holds the encoded files of up to 2 GiB of rows, since a name must be noted before its file is stored.
