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
| 36b49346, every reader, half an hour | 101 to 105 | 2,318 | 4: [zeros in lists](bugs/other-engines-own-filters.md) twice, that decimal, and an announced refusal |

`query`, `changes`, Python and the Spark connector were never wrong, not even at 70efe6d1. So those six seeds missed that release's known bugs in Spark, key sets and the feeds.
No half-hour run has yet found nothing.
