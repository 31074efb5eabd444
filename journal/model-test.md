# One model for every reader

Most wrong answers lay where two features met, and each reader had only tests of its own. `verification/model` puts one history of changes to all of them.

The model is in Python, since most readers are. Spark and Trino need different JDKs, and delta-rs another Python, so each runs as a process that answers lines of SQL. Rows are kept by a column's serial, so the model has no rule about names.
Filters that an engine gets wrong on its own tables are left out for that engine alone. [A second reader](loosened-tests.md#the-model-test) lists what else a pass does not show.

## Runs

Each table had 50 changes. The machine was overloaded, so the runs are short for their time. The later ones excused more, as each failure was traced.

| Code | Seeds | Reads that were right | Others |
| --- | --- | --- | --- |
| 70efe6d1, without `query`, Trino and Delta on Spark | 2 to 7 | 2,592 | 98 were wrong or failed: 72 in delta-rs, 22 in Polars and 4 in PyIceberg. Among them were rows too many and too few from exports |
| Format 4, before the fixes below | 1 and 2 | 770 | 8: [Polars' null partitions](bugs/polars-lets-null-partitions-through.md), a day of 1582, and filters that an engine cannot state |
| The same, without `query` and Delta on Spark | 3 to 7 | 2,778 | 70: an announced refusal that the test misread, Polars' null partitions, and [PyIceberg's wider decimal](bugs/pyiceberg-fails-on-a-wider-decimal.md). A first try found [Trino's infinity](bugs/trino-misses-a-reals-infinity.md) |
| 36b49346, every reader, half an hour | 101 to 105 | 2,318 | 4: [zeros in lists](bugs/delta-readers-own-filters.md) twice, that decimal, and an announced refusal |
| 1e27e48e, every reader, half an hour | 201 to 204 | 2,064 | 1: delta-rs gave 0.0 for `d > -0.0`, [as it does without any table](bugs/delta-readers-own-filters.md). It is now judged by that order, also in the lists that were left out |
| The same, while the test was widened | 300 to 303 | not kept | Only the test's own faults: a wrong parameter, a file without its partition column, a Trino that ended at a refusal, and the refusals below |
| The same, widened, without Trino, 22 minutes | 301 to 303 | 4,576 | none |
| With the fixes for Kernel and Spark's copies, every reader, 20 minutes | 205 to 207 | 5,346 | none |

No half-hour run has yet found nothing.

## What it catches in 70efe6d1

Its first six seeds found no fault in `query`, `changes`, Python or Spark. So it gained Spark's caches and column changes, filters and key sets on each changed column, a writer with an earlier schema,
reads by snapshot and across a recovery, and a comparison of each changed row's version and type.

The new steps accept these refusals: `conflict` for an insert past a stale cache, and for a schema from before a recovery; a removed file whose names have changed; and PyIceberg's error for a snapshot that is far back, or in which a filter's name meant another column.

Seeds above 500 were chosen because their steps bring the two features together early, so a half-hour run may miss those bugs. Seeds with a star ran with `--spark`, which changes the steps.

| Bug | Seed | Further options | `WRONG:` |
| --- | --- | --- | --- |
| engines/10, an anti join with a cache | 304* | `--only spark snapshots --probes 1` | `spark: at 11 where true: 1 rows too many` |
| engines/02, a cache of a dropped column | 304* | the same | `spark: at 23`, the dropped decimal 0.01 in the new `byte` column |
| engines/01, `NOT IN` after a widening | 625* | `--only spark --probes 60` | `spark: at 4 where b NOT IN (-129, 9223372036854775807): 1 missing` |
| plans/01, a key set across a widening | 314 | `--only python` | `key-sets: at 3 where the float b is in ('0.1', '-1.25'): 1 missing` |
| writers/07, a distant snapshot's columns | 760 | `--only snapshots` | `snapshots: at 2 where true: 1 rows too many; 1 missing` |
| PyIceberg filters by today's names | 313 | `--only snapshots --every 1 --probes 0` | `snapshots: at 3 where a <= -999.99: 4 rows too many; 5 missing` |
| admin/05, an old schema after a recovery | 532 | `--only python` | `python: at 9 where a < 9999999.99 AND …: 1 missing` |
| admin/06, the feed across a recovery | 301* | `--only spark-feed python-feed changes --every 1 --probes 1` | `changes: after 3: gave 15 rows for a version that is gone` |
| engines/06, invented updates of a NaN | 301* | the same | `spark-feed: after 13 until 18: 2 rows too many` |
| engines/07, a merge on a struct's field | 521* | `--only spark-feed --every 1 --probes 0` | `spark-feed: after 0 until 2: 8 rows too many`, as inserts and deletes |
| changes/03, a zero's sign | 511 | `--only changes --every 1 --probes 0` | `changes: after 0 until 2: 6 missing` |

It appends removed files, but three chosen seeds did not show design/03. It has no step for `--newest-by`, isolation and races, `byRow` commits, streams, Iceberg for Java, views, pandas, text files, `CHAR`, or a writer that stores new names (design/05).
