# Unpersisted frames filled Spark's driver

Fixed. Caused by a fix for [stale rows](spark-stale-rows-that-pass-for-new.md), and never released. Breaks E1.

**Found by** an independent test of that fix.

**How it showed.** A loop joined a 20 MB frame with a table, persisted the result and unpersisted it. A driver of 1 GiB ran out of memory within 20 rounds.

**Cause.** To trace a broadcast behind PySpark's `.rdd`, the connector kept up to 100 queries that might become RDDs. A cached one never does, and holds
its rows, broadcasts and shuffles.

**Fix.** That tracing is undone.

**Test.** `UntracedRowsTest.aFrameThatIsNoLongerCachedIsLetGo`.

**Cost.** An append of such rows is not checked, as in the last release.

**Tried and failed.** By reasoning only. A query must be alive to tell which RDD it became, and a program need not keep it. With a weak reference,
the check would depend on when the garbage collector runs.
