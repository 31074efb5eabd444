# Spark's guard on untraced rows missed two more reads

Fixed. What was left of [the reads that it missed](spark-guard-missed-reads-and-ended-early.md). Breaks E4, B3.

**Found by** the independent test of that fix, as leads.

**How it showed.** An overwrite with rows from PySpark's `.rdd` removed another's append in two cases. One was a `CACHE TABLE … AS` whose query
only broadcast the table. The other was a checkpoint's `.rdd.collect()` inside a `foreachBatch`.

**Cause.** A cache was traced by its lineage, which leaves out broadcasts. Only a job outside any query counted as handing over rows, and a job
in a `foreachBatch` bears the id of its batch's query.

**Fix.** A cache's RDD is traced to the query that it holds. A job in a batch counts if it runs a query that was made into an RDD.

**Test.** In `UntracedRowsTest`: `aJobOverACacheThatOnlyBroadcastTheTableIsRemembered`, `aJobOverACheckpointIsRememberedInsideABatch` and
`aCheckpointThatABatchOnlyCountsStopsNoOverwrite`.

**Cost.** These reads now cause the conflicts that they cause elsewhere. The connector reads two private fields of Spark's cache.
