# A flipped bit in a data file gave a wrong answer

Fixed. Listed as faults/04. Breaks K2, K4.

**Found by** the independent test of the promises under faults.

**How it showed.** A sum was off by 64, and `verify --data` called the table sound.

**Cause.** The files that Ledgerline wrote had no checksum that its readers tested.

**Fix.** [Checksums inside each file](../data-checksums.md).

**Test.** `CheckedFileTest`, and `DamagedFilesTest` in `rows` and in `spark`.

**Cost.** About 0.9 s of processor time for each GB that is read. In a directory, `query` reads whole files.
