# Spark rows that had lost their origin counted as new rows

Fixed in part: collected rows [still remove their own application's appends](spark-stale-rows-that-pass-for-new.md). Found while fixing clients/06. Breaks E4, E3.

**Found by** the author, by reading. An independent test showed the broadcast case, with default settings.

**How it showed.** Rows were collected to the driver and made into a frame again, another process appended, and the frame
overwrote the table. The appended rows were removed. A `MERGE` of such rows undid an update.

**Cause.** Nothing in Spark links such a frame to the table. The same holds for PySpark's `.rdd`, which runs no
query that a listener hears of, if the table is only on the broadcast side of a join, if Spark drops its empty result, or if
that RDD is itself checkpointed.

**Fix.** One guard in place of more tracing. `TableMemory` keeps each read whose rows left Spark's sight, and the
application's own versions. A statement with rows of unknown origin is refused if what such a read saw had changed before the
statement's own version. [A later fix](spark-guard-missed-reads-and-ended-early.md) says
which reads count, and until when.

**Test.** `UntracedRowsTest`. For the broadcast, it replaces a test that expected the appended row to be kept without a conflict.

**Cost.** An overwrite or a `MERGE` of unrelated rows from the program can get `conflict`, if the application has collected rows
of the table and another has changed them since. The check reads the history since then, and two plans for each stretch of others'
commits. Past 100 stretches, or the retention, it refuses unseen. Some rows [still pass for new](spark-stale-rows-that-pass-for-new.md).

**Tried and failed.** By reasoning only. Taking the last version that the application read as the one to replace would keep rows
that an overwrite with unrelated data must remove, and any `count()` in between would hide the loss.
