# A Spark statement from a checkpoint missed rows that its own job had just written

Fixed. Caused by [the fix for deleted appends](spark-checkpoint-merge-deleted-appends.md), and never released. Breaks E2.

**Found by** an independent test of the connector.

**How it showed.** A job checkpointed the table, and another appended. The job updated or upserted a row, and then deleted what the checkpoint
lacked. That succeeded, and left the row.

**Cause.** The statement was moved to the checkpoint's version unless its application had appended since. An update is no append. At the old version
nothing matched, so there was no commit for a coordinator to refuse.

**Fix.** Any commit of the application that added files makes it a `conflict`.

**Test.** `AbsenceTest.aJobThatHasUpdatedRowsSinceIsRefused`.

**Cost.** None for a statement that changes rows, which got `conflict` from the coordinator already.

**Since then.** The guard and some of these tests were replaced by [the transaction rule](../spark-transactions.md).
