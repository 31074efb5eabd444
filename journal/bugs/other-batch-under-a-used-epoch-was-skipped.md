# Another batch under a used epoch was skipped

Fixed, but for an append after a change of columns.

**Found by** a model reviewer of the manual.

**How it showed.** A writer that had lost its counter began again at 1. `append` and Python reported each new batch as skipped, until the numbers passed the old ones.

**Cause.** An epoch at or below the app's last was skipped, whatever the batch.

**Fix.** The command and Python [compare the batch](../telling-a-repeat.md) with what the epoch brought, and raise `conflict` if it differs or if the table never had that epoch.

**Test.** `RepeatedEpochTest`, and `test_only_a_batch_that_the_table_has_is_skipped`. Four older tests asserted the skip of other rows, or of an epoch that was never used. They now repeat the same batch, or expect the refusal.

**Cost.** Nothing for a new append. A repeat reads both batches. A change with an epoch spells and sorts its rows once, which took 3.9 s of processor time for a million rows of ten columns, on a busy machine. A repeat whose rows differ, as by a time of loading, is now refused.

## What a model tester found in the fix

| It showed | Now | Test in `test_changes.py` |
| --- | --- | --- |
| A change under an earlier epoch was compared only by its kind, so of 10,000 other merges 9,999 were skipped | The log always had each commit's fingerprint. The history gives it, and Python compares it | `test_only_a_batch_that_the_table_has_is_skipped` |
| `{box: {h: 5}}` passed for `{box: {w: 5}}` | The fingerprint has the names of fields | `test_a_change_of_another_field_is_no_repeat` |
| A sound repeat raised `OverflowError` on a nested date outside the years 1 to 9999 | Nested values are compared as bytes, not as Python's objects | `test_a_repeat_may_have_nested_times_that_python_cannot_hold` |
| After a rename, drop or widening, `append` skips other rows | Open. A sound repeat may then differ from the stored rows too, so it would have to be read in the columns of its time | `test_other_rows_are_no_repeat_after_a_rename` is expected to fail |
