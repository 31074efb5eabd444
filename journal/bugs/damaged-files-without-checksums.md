# Damaged or swapped data files give wrong rows

Partly fixed. Listed as J15. Breaks K2 and K4.

**Found by** the author.

**How it showed.** A flipped bit in another writer's file changed a query's answer, and a rewrite would have given it checksums. So did one of a table's files in the place of another.

**Cause.** Only [Ledgerline's own checksums](../data-checksums.md) were tested, and they do not say which file this is.

**Fix.** The row commands test Parquet's page checksums, which parquet-java writes by default and DuckDB ignores. They refuse one of Ledgerline's files whose size is not the committed one. Python did both.

**Still open.** Files without any checksum, as pyarrow and DuckDB write them; a swapped file of the same size, or of another writer; and Iceberg's and Delta's readers, which open files themselves.
A sum in the file's name [would refuse a documented use](../data-checksums.md#where-the-sum-lives). One in each entry, as the review suggests, was not tried. It would cover registered files and swaps, but a plain commit or an import reads no file, and so has no sum to record. Another writer's false size cannot be told from a swap, and reads rightly today.

**Second reading.** An independent model reviewer finds that the argument holds for a plain commit of a file without checksums, and for Iceberg's and Delta's readers. It does not hold where Ledgerline writes, registers or copies the file.
Left to try: record a sum in those entries, and test it in the readers that read whole files. For Ledgerline's own files, a sum of their block sums would show a swap. Adding a path again replaces its entry, so a file can still be replaced.

**Test.** `DamagedFilesTest.anotherWritersPageChecksumsAreTested` and `anotherOfTheTablesFilesInAFilesPlaceIsRefused`. `aDamagedFileWithoutAnyChecksumIsRefused` is expected to fail.

**Cost.** Another writer's footer is parsed once more, and a file with page checksums is read whole.
