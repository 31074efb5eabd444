# A plain append did not conflict on what its checkpointed rows read

Fixed between applications, and [open within one](spark-stale-rows-that-pass-for-new.md). What was left of clients/07. Breaks E3.

**Found by** the independent review of [the fix for appends](spark-append-conflicts-with-own-delete.md).

**How it showed.** Two jobs each found a key absent, kept the result as a checkpoint or an RDD, and appended it. Both succeeded, and the
key was there twice, as in 0.2.0.

**Cause.** An append was checked only if its own plan scanned the target.

**Fix.** It states the version that its rows read, moved past its application's own commits if only appends lie between. If the
application has removed files since the read, it states none, since its rows may be their only copy.

**Test.** `ReadsOfTheTargetTest.anAppendOfAnAbsentKeyConflictsWithAnotherApplicationsMerge` and
`appendsFromOneCheckpointPassEachOtherAndOthersAppends`.

**Cost.** Such an append can get `conflict` from another application's merge or delete, and shows as `merge` in the history. It is
refused if the versions since its read have expired. Some appends are [still not checked](spark-stale-rows-that-pass-for-new.md).

**Tried and failed.** Counting the application's own commits. A job that kept rows, deleted them and appended them again was left
without them.

**Since then.** Under [the transaction rule](../spark-transactions.md) an append of rows that were joined with the table is checked against all inserts, its own application's too.
