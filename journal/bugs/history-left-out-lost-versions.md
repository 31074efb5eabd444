# `history` silently left out retained versions whose slots were lost

Fixed. Breaks K4. It came with the fix of [restored buckets](restored-bucket-was-corrupt.md), and was never released.

**Found by** the independent test of the fixes.

**How it showed.** With the slots before the oldest root lost, `history` answered 200 with only the later versions.

**Cause.** It began where the log was found to begin, without asking whether the versions before had expired. The other readers
of old slots (feeds, restores, conflict checks, reads by time) already answer `corrupt`, and vacuum also goes by the dates of its records.

**Fix.** A page that reaches the lost versions is `corrupt`. Pages of later versions are served. The Iceberg catalog still lists just
the snapshots that can be read, so that the newest stays readable; a client that asks for another gets an error.

**Test.** `PointInTimeTest.historyLeavesOutNoRetainedVersionWhoseSlotIsLost`.

**Cost.** On such a table, `history` needs a `limit` that ends before the loss.
