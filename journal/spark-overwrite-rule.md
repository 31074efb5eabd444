# One rule for Spark's overwrites

## The problem

An overwrite removes every row that its source lacks. If that source is an old copy of the table, it removes what others have written since, and a copy can come back as any file, table or literal.

The guard used to ask of each statement whether its sources could hide such a copy. A fresh read of the target vouched for the sources beside it, if it decided which rows came out. `Coverage` judged that step by step.
[Each fix left a gap](bugs/spark-fresh-rows-hid-an-old-copy.md). Scripts on 0.4.0 lost an append by a filter with a subquery, by a grouping, by `old LEFT JOIN fresh`, and by collected values in `VALUES`.

## Options

| Option | Why not, or why |
| --- | --- |
| List the steps that keep all rows, in place of those that drop some | Closes the first two. A moved copy that is joined to a fresh read has the plan of a lookup table, and literals have no plan to judge. Not built |
| Demand a `readVersion` of every overwrite | Exact, also for other programs' copies, but stops every first load. Chosen for `serializable` tables |
| Mark a scan's columns with the version, which Spark keeps in Parquet footers | Guards only Spark's Parquet copies, and changes how schemas compare. Not built |
| Ask only what the application has taken out, and what others have written since | Chosen: rule 7 of [the manual](../docs/spark.md#transactions). No step of a plan matters, only its leaves |

## What the rule needed settled

- **Time travel is another source.** Rules 1 to 4 do not guard it, so it cannot earn the waiver that they justify. A rollback after a `SELECT` and another's commit says `none`. A feed that names no end is a read of the target.
- **The old read's condition does not narrow the check.** What the overwrite replaces does. For `BY SOURCE`, Spark scans the whole table.
- **A read that has ended still counts for what is known to be older:** a frame that was made before the repeat, or the very folder of a superseded copy. A repeat in the program does not end a copy for a statement that reads stored rows, which may be that copy, moved. Dropping either would bring back a loss.
- **Packing does not count, however many commits there are.** Beyond 100 stretches of others' commits, the check compared the files at both ends, and packing made those differ. It now halves such a range until the stretches are few.
- **A `serializable` table answers `bad_request`,** since a job that retries on `conflict` would never end.

## The old tests

| Test | Under the rule |
| --- | --- |
| `CopiesTest.aFreshReadMayBeJoinedOrExtendedWithOtherRows` | Renamed. Refused while an older copy is out of date, and runs once the job has copied again |
| A frame that is older than the copy; a load of other rows in a job that logs its runs; the typed overwrite of `whatCannotBeLostStopsNoOverwrite` | Refused. The first and last expect that and then say `none`. The second keeps its append |
| `INSERT OVERWRITE … VALUES` on a `serializable` table, in `IsolationTest` | Says `none`, and is still stopped by an append that overtakes it |
| `reloads` in `verification/finds/clients/48` | Its read is repeated before any refusal, so it expects one, and that its retry passes |
| The expected failure for literals | Passes, in `OverwriteRuleTest` |

## Costs and limits

- A notebook that has looked at a busy table must say `none`, or repeat that look after the refusal, to overwrite it from anything else.
- The check comes after the tasks, so a refused statement has done its work.
- PySpark's `.rdd` hides what was broadcast into it. An RDD whose lineage shows only the target passes for the target alone.
- If the read's version has expired, or the columns have changed since, any commit by another writer counts.
