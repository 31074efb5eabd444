# One look at a table stopped a Spark session's appends for ever

Fixed. Caused by [the guard on untraced rows](spark-rows-that-lose-their-origin.md). Breaks E3.

**Found by** the independent test of that guard.

**How it showed.** After one `explain()`, `cache()` or `.rdd` on a table and another's delete, every append of unrelated RDD rows got
`conflict`, even after `REFRESH TABLE`. Without a delete it was refused once that version had expired. A loop of overwrites with such
rows failed in its second round.

**Cause.** An append of any untraced RDD was held to every scan that was planned outside a query. The loop's own commits counted
against that scan.

**Fix.** An append is held only to a read that its lineage shows. Once an overwrite or a `MERGE` has passed a read, the application's
own overwrites and merges no longer count against it.

**Test.** `UntracedRowsTest.aReadThatRowsAreNotKnownToComeFromStopsNoAppend`, which replaces a test that expected the conflict, and
`aLoopOfOverwritesPassesItsEarlierRounds`.

**Cost.** An append whose target was only broadcast behind PySpark's `.rdd` is [not checked](spark-stale-rows-that-pass-for-new.md).

**Since then.** Under [the transaction rule](../spark-transactions.md) a read guards the next append, against others' merges only, and `readVersion = none` is the way out.
