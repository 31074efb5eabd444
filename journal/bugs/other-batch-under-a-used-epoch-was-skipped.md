# Another batch under a used epoch was skipped

Fixed.

**Found by** a model reviewer of the manual.

**How it showed.** A writer that had lost its counter began again at 1. `append` and Python reported each new batch as skipped, until the numbers passed the old ones.

**Cause.** An epoch at or below the app's last was skipped, whatever the batch.

**Fix.** The command and Python [compare the batch](../telling-a-repeat.md) with what the epoch brought, and raise `conflict` if it differs or if the table never had that epoch.

**Test.** `RepeatedEpochTest`, and `test_only_a_batch_that_the_table_has_is_skipped`. Four older tests asserted the skip of other rows, or of an epoch that was never used. They now repeat the same batch, or expect the refusal.

**Cost.** Nothing for a new append. A repeat reads both batches. A change with an epoch spells and sorts its rows once, which took 3.9 s of processor time for a million rows of ten columns, on a busy machine. A repeat whose rows differ, as by a time of loading, is now refused.
