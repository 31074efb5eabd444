# Spark's transaction rule

## The problem

A Spark program can read a table in one action and write it in the next, through a checkpoint, an RDD or a collected list. Release 307fced9 guessed from the
statement's spelling whether it asked for the rows that such a read lacked. It then refused it, or ran it on the older version. Each wider guess stopped ordinary
jobs and still [missed spellings](bugs/spark-absence-by-an-outer-join.md), and running on the older version
[skipped matching rows](bugs/spark-guessed-absence-skipped-rows.md): `v <> (lookup)` is parsed as a `NOT`, and passed for absence.

The table always has hundreds of appenders, so a rule by which any append stops a statement means that the statement never runs.

## Options for a checkpoint or an RDD

Only the last was built here.

| Option | Why not, or why |
| --- | --- |
| Plain values, as in Delta Lake and Iceberg | Loses rows in a2, a3 and a7 below, and doubles one in a6. Users of 307fced9 are protected in three of those |
| More spellings | Tried twice. `id > (SELECT max(id) FROM kept)` must spare an append and `v >= (SELECT avg(v) FROM kept)` need not, with the same plan |
| Serializable from the checkpoint, but for plain upserts | Right, but a `DELETE` of checkpointed keys never succeeds beside appenders, and a9 stays refused |
| Judge by what the statement did | Chosen. If it rewrites no file that came after the checkpoint, then it and its read fit before those appends, and nothing needs to be known of its words |

Spark has by then narrowed the rewrite to the files that hold a match. So the check is two plans, at the old version and at the present one, over those files'
groups. Packing and other moves count too, or a packed append would pass for an old file. The check is needed only if the history shows a change.

An overwrite still removes the files of its checkpoint's version. That is the one version on which it runs, and the only way to rewrite a busy table from itself.

An upsert is let through to appended rows only if its source holds one version. With two, `t ANTI JOIN kept` can mark as deleted all that came later.
The twin that merely copies those rows has the same plan, and needs `readVersion = none`.

An append has no files to judge by. If its rows met the table in a join, they may be keys that were found absent, so it is serializable from that read. A plain copy
of the table's rows is not. At first any second input counted, which stopped an inner join or a union beside every appender. Now the rows must also have passed a step that is not on a short list of
monotonic ones, so an unknown step still counts. A stream's batch is exempt, as the statement's own read is: a `foreachBatch` that looked up its target and appended died at the first append by another.
The job's own deletes never stop it, and after them neither do others' appends: the rows may be their only copy.

## Collected rows

Nothing ties a list to its read, so a guard can only suspect. What changed, and what each change costs:

| Was lost or doubled | Now | The harmless twin that is refused |
| --- | --- | --- |
| An old list, after the table was read again | A repeated read ends the old one only after a refusal | A job that polls, and then overwrites from the newest list. Its retry passes |
| The application's own append, by an overwrite | Its inserts count until it repeats the read | Collect, insert, overwrite with other rows |
| Its own update, delete or merge, by an overwrite | The same, unless it has deleted all that the overwrite replaces | Collect, update, overwrite with other rows |
| An append, by `NOT IN` over a list | The check of rewritten files, as for a checkpoint | A list from elsewhere that matches an appended row |
| A deleted row, brought back by a `MERGE` that only inserts | Checked as any `MERGE` | A list of required keys, after another's delete |
| A key that was found absent, appended after another's merge | The next plain append is checked against merges | An unrelated append. Checking every later one [stopped jobs for ever](bugs/spark-append-refused-on-suspicion.md) |

One spelling remains: `NOT IN` with literals, on a column that the program has collected (a4). To judge all literals by their effect would refuse
`SELECT` and then `DELETE … WHERE customer = 5` whenever that customer has a new row. To judge none loses a4's row. It only ever leads to a `conflict`.

Three cases were at first left unguarded, since each has the calls of an ordinary job. PySpark programs on 307fced9 lost or doubled a row in all three.
A loud refusal of the twin is the lesser harm:

| Was lost or doubled | Now | The harmless twin |
| --- | --- | --- |
| Another's write, by a list that is kept past a write and a repeated read | A write no longer ends a read | A loop is refused once in each round that another's write has preceded. Its retry passes, and beside other writers it needed one anyway. A lone loop is never refused |
| The application's own update or delete, by a `MERGE` | Its changes count until it repeats the read, unless they took rows from the program too | Claim rows by `UPDATE`, then merge the results. It must read in between, or say `none` |
| An absent key, beside a plain append | This is rule 2, so `serializable` is the remedy. That had three holes: an append while the statement ran, any but the first append after the read, and the application's own insert | None by default |

Keeping old reads would have refused every round of a loop that collects new rows and marks or deletes them, since it rewrites files that its first read lacked.
So appends do not count against a read that was used and repeated, if the statement's condition equates keys and its source does not read the target.

Comparing the frame's values with the rows that came between two reads was thought through and dropped. A stale counter plus one equals the other writer's value, and would pass for fresh.

What the application itself wrote from its own rows, or has read since, never counts. The result is then that of the program run alone, and a guard would stop every lone loop.

The job that claims rows was at first refused once anyone had appended, since its own `UPDATE` might have moved the appended rows. The check now asks which files such commits removed.

## How a statement states things

Spark 4.1 parses `WITH (…)` on `INSERT` alone, and `mergeInto` has no options. So there are session settings too. That for the version names its table, since a
number that reached another table would lift its guards. A misspelt setting is refused for the same reason, and so is one whose table no catalog of the session has. A stated version covers the files that the statement reads
or replaces, not the whole table, so that an old partition can be backfilled beside appenders.

## The matrix

Nineteen PySpark 4.1 programs beside another process, one run each. The table starts with the keys 1, 2 and 3. The other adds 9 or deletes 2. The first three columns are from
an earlier run, on Delta Lake 4.4.1 and Iceberg 1.12. "Lost" means that the other's change is gone, and "twice" that 9 has two rows.

| Program | Delta | Iceberg | 307fced9 | Default | `serializable` |
| --- | --- | --- | --- | --- | --- |
| a1 Copy to files; append; overwrite from them | lost | lost | lost | conflict | conflict |
| a2 Checkpoint; append; overwrite from it | lost | lost | kept | kept | conflict |
| a3 Checkpoint; append; `NOT MATCHED BY SOURCE` | lost | lost | kept | conflict | conflict |
| a4 Collect; append; `DELETE … NOT IN` | lost | lost | lost | conflict | conflict |
| a5 Collect; delete; insert-only `MERGE` | lost | lost | lost | conflict | conflict |
| a6 Checkpoint an absent key; merge of it; append | twice | twice | conflict | conflict | conflict |
| a7 Checkpoint; append; delete by a counted union | lost | lost | lost | conflict | conflict |
| a8 Collect; append; overwrite with unrelated rows | runs | runs | refused | refused | refused |
| a9 Checkpoint; append; `MERGE` of changed rows | runs | runs | refused | runs | refused |
| b1 Upsert of 9, while 9 is appended | conflict | conflict | twice | twice | conflict |
| b2 The same, while 9 is merged | conflict | conflict | conflict | conflict | conflict |
| b3 `INSERT … NOT EXISTS`, while 9 is merged | conflict | twice | conflict | conflict | conflict |
| b4 The same, while 9 is appended | conflict | twice | twice | twice | conflict |
| b5 Overwrite from itself, beside an append | conflict | lost | kept | kept | conflict |
| b6 Overwrite with new rows, beside an append | conflict | replaced | kept | kept | conflict |
| b7 Overwrite from itself, beside a delete | conflict | lost | conflict | conflict | conflict |
| b8 Insert-only `MERGE`, while 9 is merged | conflict | twice | conflict | conflict | conflict |
| c1 Lazy frame; append; overwrite | kept | kept | kept | kept | kept |
| c2 Cached frame; append; overwrite | lost | kept | kept | kept | kept |

a1 was [lost at first](bugs/spark-staged-rows-lost-an-append.md). In b1 and b4 the append counts as coming afterwards, which would also leave 9 twice.

## The old tests

| Tests | Under the rule |
| --- | --- |
| Those that expected `conflict`, in `AbsenceTest`, `OneVersionTest`, `BatchUpsertsTest` and `UntracedRowsTest` | Hold. One `MERGE` needed `DISTINCT`, since it now runs before it is judged |
| Those that ran on the checkpoint's version | Expect `conflict`, and that nothing is committed |
| Those that matched an appended row from a checkpoint, and the twins of `TwinJobsTest` | Expect `conflict`, and then the old result with `readVersion = none` |
| The expected failures | Pass, in `StaleRowsTest`, `RoundaboutAbsenceTest` and `AppendedMatchesTest`. The copy in files states its version, and the upsert of the rows between two versions says `none` |
| An append after `explain()` and another's merge | Replaced: a read guards the next append only, and not against appends or deletes |
| A loop of overwrites beside an appender, and a job that claims rows | The first retries, in `KeptListsTest`, and the second reads again |
| Two overwrites after a collect and the job's own insert | One reads again first, and one no longer collects |

## Costs

- A file that shares its group with a matching one is rewritten too, so an unrelated append stops a statement about once in a million for each pair of a matching and an appended file.
- Where Spark cannot narrow a rewrite, as with `NOT MATCHED BY SOURCE`, any append that its condition does not rule out stops it.
- The check comes after the tasks, so a refused statement has done its work.
- The guard on collected rows keeps most of its machinery, about 950 lines. The spellings took 840 lines with them, and the rule and its settings brought 650.

## The details as built

1. A statement is one transaction. It does what its SQL says, on one version, or fails with `conflict` and commits nothing.
2. It conflicts by the rules of a merge: an append meanwhile counts as coming afterwards, and an overwrite keeps it.
   With `isolation` set to `serializable`, appends conflict too.
3. A statement may state a `readVersion`. The files that it reads or replaces are then checked as serializable from that version.
4. A checkpoint, cache or RDD that Spark traces to the target begins the transaction at its version. Appends since then stop a `MERGE`,
   `UPDATE` or `DELETE` that would rewrite them, but no plain upsert. They stop an `INSERT` of rows that may be there because the target lacked
   them, as after an outer or anti join, unless those are the batch of its `foreachBatch`.
5. A frame that the program made after it collected rows of the target may rest on that read, and so may a `NOT IN (…)` list on a collected
   column. Its statement is refused if it could undo or double a later write. Other literals are plain values, [but to an overwrite](spark-overwrite-rule.md). Files and other tables [may be copies](bugs/spark-staged-rows-lost-an-append.md).

`readVersion` takes the place of 4 and 5, and its value `none` says that the statement's rows are plain values. A plain upsert is a `MERGE`
with `INSERT`, without `DELETE` or `BY SOURCE`, whose source holds one version of the target. Time travel is no read of the target.

| To set | For a table | For a write | For a session, until `RESET` |
| --- | --- | --- | --- |
| `isolation`: `serializable` or `default` | `TBLPROPERTIES (isolation = …)` | `.option("isolation", …)`, `INSERT INTO t WITH (isolation = …)` | `SET spark.ledgerline.isolation = …` |
| `readVersion`: a number or `none` | | `.option("readVersion", …)`, `INSERT INTO t WITH (readVersion = …)` | `SET spark.ledgerline.readVersion.TABLE = …` |

Spark gives `MERGE`, `UPDATE`, `DELETE` and `mergeInto` no options, so they take the session's. A setting that names no table is refused. A job of several statements:

```python
version = spark.sql("SHOW TBLPROPERTIES ledger.shipments ('currentVersion')").first().value
spark.read.option("versionAsOf", version).table("ledger.shipments").write.parquet(folder)
spark.read.parquet(folder).write.option("readVersion", version).mode("overwrite").saveAsTable("ledger.shipments")
```

Under rule 5:

- Any read whose rows may have left Spark counts, even PySpark's `.rdd`, an `explain()` or a `cache()`. `show`, `count` and writes do not.
- Others' writes count until the program repeats the read after a refusal, or runs `REFRESH TABLE` after one. So a loop beside other writers must retry.
- The application's own changes count until it repeats the read, but for its earlier merges and overwrites from such frames.
- Rule 2 holds for a plain append of keys that the program found absent: another's append of them counts as coming afterwards. Others' merges stop
  the first append after the read. With `serializable`, any insert since the read stops every one.

## The rules in full

These continue [the first three](../docs/spark.md#transactions). A feed of changes counts as a read of its last version, or as time travel if it names its end.

4. **A checkpoint, cache or RDD of the target** begins the transaction at its version. Later appends then stop a `MERGE`, `UPDATE` or `DELETE` that would rewrite them, unless it is a plain upsert.
   They also stop an `INSERT` of rows that were chosen because the target lacked them, as by an anti join, unless those are the batch of a `foreachBatch`.
5. **After the program has collected rows of the target**, or of its own copy, a frame that it makes may rest on them, and so may a list of values to keep: a `NOT IN` of a `DELETE` or `UPDATE`, or an `IN` behind an overwrite or a `BY SOURCE` merge. Other literals, as in `id > 7`, are taken as typed. Such a statement is refused if it could undo or double a later write.
   `.rdd`, `observe()`, `explain()` and `cache()` count as collecting; `show`, `count` and time travel do not. Repeat the read after such a conflict.
   A plain append of keys that were found absent still follows rule 2.
6. **After it has copied rows of the target** to files, another table or a SQL variable, also by a stream or from collected rows, rule 5 guards the statements that read that copy against other writers' commits.
   A copy by time travel counts from the version that was then the newest.
7. **Once it has taken rows of a table out**, as in rules 5 and 6, its overwrites and `BY SOURCE` merges conflict with others' commits, since the oldest such read, that add or delete rows in what they replace. Packing does not count.
   A read stops counting when it is repeated after a refusal, or its known copy is made anew. A fresh read beside other sources, such as files, literals or time travel, lifts nothing.
   This rule alone is waived if the only source is the target, read in that statement or under rule 4. Otherwise state a `readVersion` or `none`.
   On a `serializable` table, every other overwrite must state one, or gets `bad_request`. Elsewhere, nothing but a `readVersion` guards a copy that another application made.
