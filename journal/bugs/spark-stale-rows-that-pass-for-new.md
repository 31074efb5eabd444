# Some stale Spark rows passed for new ones

Fixed by [the transaction rule](../spark-transactions.md) for cases 2 to 8, whose twins are refused until they say `readVersion = none`. Case 1 is [guarded too](spark-staged-rows-lost-an-append.md),
if one application does both steps. `StaleRowsTest` has all eight. Near E4 and E3.

An overwrite from collected literals is refused by [the rule on overwrites](../spark-overwrite-rule.md), and so is its typed twin. See `OverwriteRuleTest.afterACollectNoOtherSourceUndoesAnAppend`.

**Limits.** Without a `readVersion`, these count as plain values, as the manual's rules say:

- Collected values that the program puts into an `UPDATE`, `DELETE` or upsert as literals, as in `SET n = 8`, but for a `NOT IN` list.
  The text is the same as if a person had typed it after a `SELECT`, which `UntracedRowsTest.aSelectStopsNoStatementWithPlainValues` requires to run.
- Collected values in a comparison that filters an overwrite whose only source is its target, as in `WHERE id <= 7`. That is `DELETE … WHERE id > 7` in other words, and does what it says on the newest version. So do `id = 1 OR id = 7` and `array_contains`.
  This is open, and `OverwriteRuleTest.aComparisonWithACollectedValueUndoesNoAppend` is expected to fail. To refuse every literal would stop each cleaning job that has once looked at its table.
  A list, as in `WHERE id IN (…)`, is refused like the same `DELETE` by `NOT IN`, also behind a checkpoint. See `OverwriteRuleTest.aFilterByCollectedValuesUndoesNoAppend`.
- Rows that were collected by time travel, or from a feed of changes that names its end. The program has named their versions.

**Second reading.** An independent model reviewer agrees that collected literals cannot be told from typed ones. But the argument does not hold for an overwrite: the other twins are refused too, and only a test demands that this one runs.
Tried: after a collect and another writer's commit, judge `INSERT OVERWRITE … VALUES` as a frame of the same rows is judged. That kept the append, but also refused the typed overwrite of `whatCannotBeLostStopsNoOverwrite`, so it was not kept at first. For `SET n = 8` and time travel it holds, on the premise that plain updates and deliberate rollbacks must run.

What follows is how things stood before there was such a way out.

**Found by** the authors of the guard, by reading.

**How it showed.** An overwrite removes what was appended since its rows were read, or an append leaves a key twice that it had found absent.

**Cause.** Spark does not tell these jobs from twins that mean what they do. Each twin makes the same calls of the connector, with plans of the
same steps, and must succeed.

| | The job that should be stopped | Its twin |
| --- | --- | --- |
| 1 | Copies the table to files. Another appends. Overwrites from the files | The same statements, to undo a bad load from a backup |
| 2 | Collects the table, inserts a row itself, and overwrites with the list | The same statements, to take its own insert back |
| 3 | Collects the table. Another appends. Collects it again, and overwrites with the old list | Uses the new list, less the appended row. The frames are equal, row for row |
| 4 | Checkpoints key 9 as absent, twice, and appends both | Checkpoints keys 8 and 9, and appends both |
| 5 | Checkpoints key 9 as absent, and deletes rows. Another merges 9. Appends | Checkpoints key 8, as an upsert by delete and append does. A refusal would leave the table without the deleted rows or their successors |
| 6 | Makes key 9, found absent by a broadcast, into a PySpark `.rdd`. Another merges 9. Appends | Also makes that RDD, but appends one that broadcast another table |
| 7 | Collects keys. Another appends. Deletes or updates by `NOT IN` over them | Collects the same, and has an equal list of keys to keep from elsewhere |
| 8 | Collects the table. Another deletes a row. A `MERGE` that only inserts brings it back | Collects the same, and merges a list of required keys from elsewhere |

In 1 to 3, 7 and 8 even the rows can be the same. In 4 and 5 only a value differs. A table has no keys, and the test for absence may be inside a function
of the user's, so no reading of the files tells which value matters.

**The promises.** E4 keeps appends if the replacement's query reads the table. In 1 to 3 it reads files or a list, and E4 then has it replace all
rows. E3 binds a statement that read its target. In 4 to 6 an earlier action did the reading, and the statement appends its result. One form
is within E3's words: 4 or 5 with an RDD whose tasks scan the table during the append. E3 would allow a conflict there, but it also
[stops the twins](spark-append-conflicts-with-own-delete.md), which 0.2.0 ran.

**Delta Lake and Iceberg.** The first six ran with PySpark 4.1.2 on tables of Delta Lake 4.4.1 and Iceberg 1.12.0, with default settings and the other
writer's statement in the same session. Neither refused any. Both removed the appended row in 1 to 3, and held key 9 twice in 4 to 6. Both also
removed it in an overwrite from a `localCheckpoint()`, where Ledgerline keeps it.

**Test.** The expected failures of `UnguardedRowsTest` and `ReadsOfTheTargetTest`. `TwinJobsTest` holds the eight twins, which pass.

**Tried and failed.** Holding appends to suspected reads [stopped unrelated ones](spark-append-refused-on-suspicion.md). Counting an
application's own commits [left a job without its rows](spark-append-conflicts-with-own-delete.md). By reasoning only: checking case 5 where the
plan shows an anti join would stop its twin between the delete and the append.

For 7 and 8, the check of untraced rows was extended to `NOT IN` and to a `MERGE` that only inserts. Both jobs were then refused, and so were both
twins. In 7 that breaks E3, by which appends stop no statement. Neither was kept.

In 6, an RDD's lineage and Spark's events do not say which broadcast it uses. A hook that kept each query until it became an RDD told the two apart, but
[filled the driver](spark-cached-plans-filled-the-driver.md). A subclass of Spark's adaptive plan does not compile in Java.
