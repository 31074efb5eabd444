# Damaged or swapped data files give wrong rows

Partly fixed. Listed as J15. Breaks K2 and K4.

**Found by** the author.

**How it showed.** A flipped bit in another writer's file changed a query's answer, and a rewrite would have given it checksums. So did one of a table's files in the place of another.

**Cause.** Only [Ledgerline's own checksums](../data-checksums.md) were tested, and they do not say which file this is.

**Fix.** The row commands test Parquet's page checksums, which parquet-java writes by default and DuckDB ignores. They refuse one of Ledgerline's files whose size is not the committed one. Python did both.

**Second reading.** An independent model reviewer found that a swap can be shown wherever Ledgerline writes, registers or copies the file, by a sum in its entry.

**Second fix.** An entry has no field for a sum, but a writer chooses its path. A plain sum in the name [would refuse a documented use](../data-checksums.md#where-the-sum-lives): replacing a file and adding its path again.
So the name's UUID holds the file's sum and a seal of the entry's size and time (`FileIdentity`). While the entry is its writer's, the row commands, `verify --data`, Python, Spark and Trino refuse any other file. A later entry breaks the seal, and may have any file.

**Third fix.** `backup` tests the name too. It had copied a swapped file and exited with 0. And an entry may state `crc32c`, the sum of its whole file.

| Where | Why not, or why |
| --- | --- |
| In the entry's page, or a leaf of an index | All four flags are taken, so it needs a new format, and every decoder of entries would pay |
| In `stats` | It would travel with no new field. But readers plan without statistics, and would have to ask for them of every table |
| A stream of its own | Chosen. A run without sums has no byte more. Earlier releases pass it over, and the feature `checksums` keeps them from dropping it |

That feature also tells a plan whether to look for sums, so other tables' plans open no more footers and have no more columns. Arrow plans have the column only for clients that ask, since the earlier Java client finds columns by their places.
One plain sum was preferred to a second one of the footer: any writer, and S3, can state it. So a reader of ranges must read the whole file, which Spark and Trino do up to 8 MiB. The catalog has the same limit for Iceberg's appends.
Ledgerline's own writers state none, as their names hold one.

**Still open.** An import states no sums: its links read no file, and its copies are not tied to its entries. Nor does a plain commit that leaves the field out.
No fix exists for the rest. Damage before any sum was taken leaves a valid file with other values, and Iceberg's and Delta's readers open files without Ledgerline.

**Test.** `DamagedFilesTest.anotherWritersPageChecksumsAreTested`, `anotherOfTheTablesFilesInAFilesPlaceIsRefused`, `soIsOneWithTheSameSizeAndStatisticsUntilItIsCommitted` and `soIsAnotherWritersFile`, `aRegisteredFileIsTestedByItsEntrysChecksum`, `BackupCommandsTest.soDoesASoundFileInAnothersPlace`, and swaps in the tests of Python, Spark and Trino. `aDamagedFileWithoutAnyChecksumIsRefused` is expected to fail.

**Cost.** Another writer's footer is parsed once more, and a file with page checksums is read whole. Spark reads the tail of each part's file once more.
A name has 60 random bits beside the two sums. Python's `append` holds the encoded files of up to 2 GiB of rows, since a name must be noted before its file is stored.
