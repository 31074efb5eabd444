# Some stale Spark rows still pass for new ones

Open. What is left of [rows that lose their origin](spark-rows-that-lose-their-origin.md). Breaks E4, E3.

**Found by** the authors of the guard, by reading.

**How it showed.** An overwrite removes what was appended since its rows were read if

- they come back from files or another table;
- they were collected, and the append was the application's own;
- the program has repeated the read, and makes its frame from the old list. After a write or a refusal, a read that only
  [looks the same](spark-guard-missed-reads-and-ended-early.md) is enough.

An append of a key that was found absent can leave it twice if

- its rows cannot be traced, as when the table was broadcast behind PySpark's `.rdd`;
- they come from a checkpoint or an RDD, and the same application has added the key, or has removed any files.

**Cause.** Spark does not tell these rows from new ones, or these jobs from ones that mean what they do.

**Test.** The expected failures of `UnguardedRowsTest` and `ReadsOfTheTargetTest`.

**Tried and failed.** Holding appends to suspected reads [stopped unrelated ones](spark-append-refused-on-suspicion.md). Counting an
application's own commits [left a job without its rows](spark-append-conflicts-with-own-delete.md).
