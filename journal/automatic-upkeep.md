# Upkeep that runs itself

## The problem

Four million files arrive a day. Nothing packed or vacuumed them without a command, and `optimize` and merges made each other start again.
Where bounds rule little out, every merge plans nearly all small files, so with a merge every few seconds none of them is ever free.

## Sorted at once, or in tiers

Both were built; the first is the commit "Try sorting each group of small files at once". `bench upkeep --seconds 120 --kill-every 0 --target-size 16MiB` on seven cores:
500 files of 7.5 kB a second, two workers, and a merge, a delete and an open merge about every 4 s. That target gives a sorted group about as many files (18,000) as 48 kB files give
at the default. There was one run of each.

| | at once | in tiers |
| --- | --- | --- |
| Bytes that packing wrote for each byte ingested | 0.55 | 1.07 |
| …in rewrites of each row, since packed rows take 0.61 of the space | 0.9 (a tenth was still waiting) | 1.7 |
| Bytes that corrections wrote for each byte ingested | 0.17 | 1.63 |
| Most small files | 28,015 | 7,605 |
| Files at the end; in one shipment's plan | 6,308; 1,749 | 29; 3.6 |
| A delete that plans all small files: median, longest | 4.9 s, 24 s | 2.4 s, 13 s |
| A merge of ten rows with narrow bounds | 0.9 s, 3.8 s | 2.0 s, 11 s |

Tiers were kept. Sorting at once never packs a partition's last gigabyte, and so nothing of a small table, and every look-up pays for that.
The unforeseen cost of tiers is in corrections: recent rows are already in files of megabytes, which are rewritten whole. Deletion vectors would end that.

Nothing records which files are sorted. A clustered table's interim files are cut at a quarter of the target, so they are still small, and "not small" means done.
That needs every other writer of large files to keep the rule: `append` sorts them, and a correction rewrites each by itself.

## Who wins a race

| Option | Why not, or why |
| --- | --- |
| The packer looks at the open merges, then commits | As before. A merge that opens in between loses |
| The sequencer plans each open merge against the packed files | Exact, but joins key sets on the way of a commit. Not built |
| The commit names the merges that the packer has looked at, and any other is a conflict | Chosen. The sequencer compares two short lists |

A merge has a gap between its plan and its opening, and Spark opens none. Both take a hold, which is a pin in the log with one more field, so it outlives a sequencer.
Refusing a late opening would have saved two slots, but a repeat with key sets has the same id and finds its stale plan again.

Yielding alone starves packing. So it reads and sorts into a local table first, and only then has new holds wait, while it writes, uploads and commits.
A file that a merge took meanwhile is filtered out of that table. Holding merges back for the whole job would have made them wait for thousands of GETs.

**A wrong guess:** that merges should always get workers first. In one run nothing was packed for 40 s, and small files rose to 13,788 while one delete took 31 s. That run kept no logs, but by the code
a worker that gets a merge's task never asks the board, and more small files make more such tasks. A job that has waited 2 s now goes first unless another is being worked on.

## Counting

Sums in the log would need the sizes of removed rows on every commit's path. Instead each run has a tally, less the rows that die. A large run's is stored beside its bitmap of dead rows,
so a new sequencer reads one object for it. Tables without automatic upkeep are counted only when someone asks. This was not timed at 60M files.

## Under kills

The rows of every version are compared with a model that knows only what clients were told. Both runs shared their cores with other work, at a load average of 60 to 140, so the writers fell behind their 500 files a second.

| store | files | killed | most small files, in each tenth of the writers' planned time | packing's bytes | versions, all right |
| --- | --- | --- | --- | --- | --- |
| directory, target 32 MiB | 300,000 in 772 s | 10 workers, 9 sequencers | 6,617, 6,046, 10,650, 9,207, 10,238, 11,746, 8,067, 9,050, 16,603, 17,163; 3,517 two minutes later | 1.12 | 30,216 |
| distant, target 16 MiB | 90,000 in 259 s | 3 workers, 2 sequencers | 5,935, 12,306, 14,688, 17,239, 21,071, 26,722, 31,424, 33,757, 38,913, 43,825; 10 a minute after the writers | 1.17 | 9,043 |

No write failed. The longest delete took 76 s in the directory. It plans nearly every file and so can lose to each merge; how much of that time was turns was not traced.

**On the distant store the small files did not level off.** Packing itself was fast enough: once the deletes had ended, each worker packed 4,096 files in 6 to 9 s, about 1,050 a second together.
But each attempt of a delete fetched all small files, which took 20 to 40 s, and a turn commits only one job for each worker. So at most 8,192 files were packed
for each attempt, and the next was slower still. Jobs that grow with the backlog are the next thing to try.

**Tests** `UpkeepTest`, `HoldsTest`, `CensusTest`, `PackingTurnTest`, `BenchCommandTest`.

## An hour, through thirty retentions

`bench upkeep --profile distant --files-per-second 50 --seconds 3600 --kill-every 0`, once, at `2d041077`. The retention is two minutes. The machine ran other work, with a load average between 30 and 180 on 32 cores.
It ingested 180,000 files beside 393 merges and 340 deletes, and the rows of all 19,066 versions were right.

![Backlog, stored bytes, objects, memory, local disk and commits' waits over the hour](upkeep-hour.svg)

| | Over the hour |
| --- | --- |
| Backlog | 800 to 2,000 files, or 16 to 40 s of ingest, with no trend. Packing was done 2 s after the last commit |
| Stored bytes beyond the live rows | 180 to 890 MiB, with no trend after the first quarter |
| Memory | 813 to 838 MiB after the first twenty minutes |
| Commits' p99 | 198 to 287 ms from minute 14 to 52, and up to 535 before and after, while the machine was busiest |
| Objects, and the log's bytes | **Grew**, by 150 objects and 0.6 MiB a minute. The largest local disk grew by 1.1 MiB a minute |

A listing after 35 minutes showed what the objects were: plans, results and runs of ended merges and jobs, of every age. Cleanup spares those for an hour, which is the longest that a job may run.
So they should level off just where this run ended. That was not seen, and takes a run of two hours.

The corrections wrote ten bytes for each that was ingested, since this table has no deletion vectors. The slowest took 57 s.
