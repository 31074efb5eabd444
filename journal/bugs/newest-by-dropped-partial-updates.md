# `--newest-by` dropped the fields of a key's earlier updates

Fixed. Found by trying another project's bug report on this one.

**How it showed.** One event set `kg` and the next only `status`. In one file, `kg` was lost. In two files it was not.

**Cause.** The source kept only each key's newest row, although rows may give different fields.

| Option | Verdict |
| --- | --- |
| Refuse when a dropped row gives a field that the newest lacks | Safe, but no feed of partial updates could be merged |
| Fold the source before the merge | Wrong: whether an event is stale or deletes depends on the stored row |
| Judge each event against the stored row | Wrong for `source.x <> target.x` when a value changes and changes back |
| One join for each step, or a recursive query | A key with 100,000 events would need as many joins |
| Replay strictly, one event at a time | Changes right results: with `--newest-by seen,lsn --update-if "source.seen > target.seen"`, the older of two whole rows with one `seen` would win |
| **Replay in one `list_reduce`, and let a row that overwrites all earlier ones count if it would without them** | Chosen |

**Fix.** `Events` orders a key's rows, and `Fold` applies them in the task that holds the stored row. Keys with one row take the old path.
A source with events has no column of row numbers under the old name, so an older worker fails on it instead of doubling rows.

**Test.** `FoldedEventsTest` compares a random feed in one file with the same feed in six. The model test merges such feeds too.

**Cost.** A feed of 500,000 whole rows, a tenth of them for one key, went into 200,000 rows on an overloaded machine, old and new alternately: 16.2, 8.1 and 8.4 s before, and 17.5, 10.3 and 11.6 s after, with equal tables. Processor time rose from 12 to 19 s.

**Tried and failed.** Gathering events with `GROUP BY` cannot spill: 2M events for 500,000 keys ran out of 1 GiB, in which the old code had merged them. A window does it within that.

**A second delete.** With `--delete-if` and no `--insert-if`, the replay inserted a key's second delete as a row of nulls, where 0.4.0 had left the key deleted.
A deleted row now keeps its values for the conditions, and an event that would delete it again changes nothing (`aSecondDeleteBringsNoRowBack`).

**Beside it.** The manual's example of `--delete-if` did not compare `seen`, so a late delete removed a newer row. The test uses the new example.
