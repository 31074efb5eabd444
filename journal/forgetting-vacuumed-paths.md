# Forgetting vacuumed paths

## The problem

A path whose file vacuum deleted may be added only if it has a file again. [Keeping every such path](bugs/deleted-file-committed-after-a-week.md) did that, but the user vacuums 3M a day.
A year is 1.1 billion paths, stored twice. Each vacuum asked for the size of every object of theirs, and a large commit searched one more run for each 8 to 16 million.

## Options

These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Drop old tombstones | The loss that made us keep them |
| A filter of fixed size | It fills up, and then says yes to everything |
| Take `Ledgerline-Position` for the age of the files | Our first plan, and wrong. It dates the request. A writer can store a file, stand still for a week, and get a new position before it commits, as the Java client does by itself |
| Always look for each file | Safe, but a second round trip for every commit on S3, 2M requests for a merge, and no table without files |
| **Keep a day. Of the rest keep a range of paths and a slot, and look unless the writer states a position from before it stored** | Chosen |

The range spares writers that state nothing when paths ascend, as with dated folders. The day keeps the slot behind every writer that is still at work.
A table with under 100,000 vacuumed paths forgets nothing, so small tables behave as before. [The protocols](../docs/protocols.md#vacuum) give the argument, and `ForgottenPathsTest` forces each of its cases.
In the simulation about half of the vacuums forget everything at once, and a third of the commits state a position.

## What is left

Lasting claims cannot be forgotten: a delete of theirs may still land, so no look helps. They grow with crashed vacuums and dead writers, not with age.
A dropped tombstone stays in the store until cleanup's floor has passed it, which takes the retention period.

## An old table beside a young one

2M hashed files in a directory in memory. `bench age` added 1M slots, a third of a week's, and 12M vacuumed paths; a year's leave the same state. Writers stated a position. The machine was busy, in pairs 2 and 3 very much so.

| Young; old | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Commits, p50 ms | 3.5; 3.5 | 22.7; 12.9 | 5.4; 7.0 | 3.4; 4.1 |
| One id, p50 ms | 2.6; 2.5 | 14.7; 7.3 | 3.9; 4.5 | 2.5; 2.9 |
| Small plans, worst p99 ms | 17; 79 | 140; 252 | 25; 169 | 17; 16 |
| Start to first plan, s | 1.47; 1.46 | 8.0; 2.6 | 2.39; 2.52 | |

The old table's long tails were the benchmark's own: it counted a million objects during the run, and sent its requests late. Pair 4 is without that.
