# A partition's index was built with another table's type

Fixed. Listed as reads/01. Breaks R3.

**Found by** the independent test of reads.

**How it showed.** After `IS NULL` had been asked of a table with a `date` partition, new runs of a table with a
`string` partition got an index that called every row null. Spark's `DELETE` then removed 19,800 other files.

**Cause.** An index's name, which was also its identity in the indexer's map, left out the kind of the stream that tells
whether a value is present. The map kept the first table's object for both.

**Fix.** The name is made of everything that decides the intervals. The indexes' format number went up, so wrong files
on existing disks are never read.

**Test.** `UnlikeTablesTest`.

**Cost.** Every coordinator builds its indexes again, once.
