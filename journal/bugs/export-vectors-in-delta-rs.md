# delta-rs misapplied an export's deletion vectors

Fixed, except under `LIMIT`. Listed as field/03. Breaks D7 and D8.

**Found by** an independent model tester, from other projects' reports. The cases of row groups and `LIMIT` were found while fixing it.

**How it showed.** Compaction doubled rows and revived deleted ones. Under a filter, `QueryBuilder` left out the wrong rows.

**Cause.** delta-rs 1.5's compaction ignores vectors. Its scan applies a vector to the rows that reach it. Without `delta.enableDeletionVectors` it filters rows first, and even with it, it skips row groups and pages first.

**Fix.** An export with vectors sets that property and is closed to delta-rs's writes. It is [closed to its reads](../export-caveats.md) too, unless each file with a vector has one row group and no index of several pages.

**Still open.** `QueryBuilder` applies a `LIMIT` before the vector, and so can return too few rows, though none that is wrong. That happens with any vector, so no log can describe one that it reads rightly.
Closing every such export to delta-rs would also shut out Polars, which loads logs through it and reads these rightly.

**Test.** `ChangedTablesExportTest.deltaRsFiltersFilesWithVectorsAndDoesNotCompactThem` and `deltaRsIsKeptFromAVectorInAFileOfWhichItCouldSkipAPart`. `deltaRsFillsALimitFromAFileWithAVector` is expected to fail.

**Cost.** A second read of the footer, and one of the page indexes, for each file with a vector. delta-rs and Polars cannot read large files with vectors until those are rewritten.
