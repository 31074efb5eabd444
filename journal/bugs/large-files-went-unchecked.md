# Spark and Trino did not test the `crc32c` of a large file

Fixed, but for a `LIMIT` in Trino.

**Found by** a model reviewer, in the manual.

**How it showed.** One flipped bit in a registered file of over 8 MiB gave a wrong count in Spark.

**Cause.** A reader of a part would have had to fetch the rest, so large files were skipped.

**Fix.** The task that has a file's first part reads all of it, and its failure fails the query. That was not enough: a model tester got a wrong row from Spark's `tail()`, which runs only the last tasks. So Spark no longer cuts such a file into parts. A test in every part would fetch the file once for each. Parquet's page checksums were weighed, but Arrow writes none by default, and they cover neither the footer nor a swapped file.

**Test.** `DamagedFilesTest.aLargeRegisteredFileIsTestedWhicheverOfItsRowsAreRead`.

**Cost.** In Spark one core decodes each such file, so a table of a few large ones is read with few cores. That was not measured, and the times below are from when files were still cut. A query reads such a file once in full, however few columns it needs. Imports state a `crc32c` for their copies, so those pay too. A sum of one small column of a cached 186 MiB file took 0.9 to 1.4 s both before and after, on a busy machine. On S3, which was not measured, it fetches 186 MiB in place of a few. Files that Ledgerline wrote have sums for ranges and pay nothing, so `optimize` ends that cost for the files that it rewrites. A `LIMIT` that Trino fills from a later part can end before the test does.
