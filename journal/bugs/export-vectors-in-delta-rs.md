# delta-rs misapplied an export's deletion vectors

Fixed. Listed as field/03. Breaks D7 and D8.

**Found by** an independent model tester, from other projects' reports. The cases of row groups and `LIMIT` were found while fixing it, and that of batches by the model that tested the fix.

**How it showed.** Compaction doubled rows and revived deleted ones. Under a filter, `QueryBuilder` left out the wrong rows, and under `LIMIT` it gave too few.
From a file of 9,000 rows, 27 of 100 plain reads showed a deleted row and lacked a live one.

**Cause.** delta-rs 1.5's compaction ignores vectors. Its scan applies a vector to the rows that reach it. Filters, skipped row groups and pages, and limits come first, and batches of 8,192 rows arrive in any order.

**Fix.** An export with any vector is [closed to delta-rs](../export-caveats.md), for reads and writes. It also sets `delta.enableDeletionVectors`.
A first fix left files of one row group open, for the sake of Polars. That missed batches, and no size of file is safe under `LIMIT`.

**Test.** `ChangedTablesExportTest.deltaRsNeitherReadsNorCompactsAFileWithAVector`, which replaces the first fix's test of small files and its expected failure under `LIMIT`, and `deltaRsIsKeptFromAVectorInAFileOfWhichItCouldSkipAPart`.

**Cost.** Neither delta-rs nor Polars can read an export until its files with vectors are rewritten. Polars would read most of them rightly, but it loads logs through delta-rs, and no feature was found that tells the two apart. Releases of Delta without `variantShredding` refuse too.
