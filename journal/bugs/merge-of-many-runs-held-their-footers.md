# Committing a merge of 1,024 tasks on 2,000 columns killed a small sequencer

Fixed. Listed as stress/10. Breaks B12 and L1.

**Found by** the independent stress test.

**How it showed.** The commit ended a 256 MiB coordinator on S3 with `OutOfMemoryError`.

**Cause.** A merge of keys has a cursor open on each run. Each held its part's whole footer, about 100 KB with 6,001 streams, and its partition
values, up to 512 KiB. A cursor was counted as 24 KiB.

**Fix.** Such a cursor keeps only the footer's entries, and leaves long partition values to the cache. That holds for handles, restores,
look-ups and compaction too.

**Test.** `RunMemoryTest.aMergeOfKeysLeavesFootersAndLongPartitionValuesToTheCache`.

**Cost.** Long partition values are decoded again if the cache has dropped them. Not measured.
