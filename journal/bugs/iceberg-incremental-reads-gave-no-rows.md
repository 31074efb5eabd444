# Incremental reads through Iceberg gave no rows

Fixed. Listed as writers/09. Breaks E9.

**Found by** an independent model tester.

**How it showed.** On a table that takes appends, Spark's `start-snapshot-id` and Flink's streaming source found nothing, and moved on.

**Cause.** Java's client plans these by itself, from the manifests that the range's snapshots added. The one stub entry belonged to none of them.

**Fix.** Earlier snapshots name a list that does not exist. The newest needs one for appends, and that now has an entry which its version added.
So every such read fails, as promised. One list serves 64 versions, so that few loads write. Vacuum takes it once these have expired.

Leaving the newest snapshot's operation out, or slipping a false snapshot before it, would have spared the files, but missed a read of that snapshot alone.

**Test.** `SparkAppendTest.anIncrementalReadFailsWhicheverVersionsItCovers`, and `OrphansTest.whatIcebergsWritersLeaveGoesOnceItIsOld`.

**Cost.** An append copies 64 entries instead of one. A PyIceberg handle whose version has expired may need `refresh()` before it appends.
