# Spark removed whatever files a plan listed

Fixed. The connector's half of reads/01. Breaks B3.

**Found by** the independent test of reads.

**How it showed.** After a wrong index had listed them, `DELETE … WHERE region IS NULL` removed 19,800 files of another
region.

**Cause.** A delete or an overwrite by partition took the plan to be exact.

**Fix.** Executors test each file's own partition values with Spark's evaluation of the condition (`PartitionFilter`), and
remove only those that pass. A dynamic overwrite is refused, as before.

**Test.** `ExactValuesTest.aFileIsRemovedUnreadOnlyIfItsOwnPartitionMatches`.

**Cost.** One evaluation for each planned file.
