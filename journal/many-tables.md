# Twenty thousand tables

## The problem

Each kind of background work went round every open table, some a hundred times a second, and one closed table a minute got a turn. `bench company` showed 1.9 cores for 3,900 idle tables.
Beside them the main job collapsed.

## Idle tables

A table now sleeps once it has been quiet for 10 s and each kind of work has found nothing. Any request, and any new slot, wakes it.
An audit that fell due meanwhile runs before the request, so a hole still stops the first commit. Running it afterwards would save a few round trips, but acknowledge a commit behind a hole that was found before.
A member that gets no requests would not see a table grow busy, so the sequencer wakes the table in its heir, or in all members if it is large.

## Finding the tables that need upkeep

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Go round all tables each hour | About 70 requests a second for good |
| A note in the store for each due date | No scan after a restart, but writes at every waking, and tables of earlier releases still need the scan |
| **Each member reads its share once, and keeps the dates in memory** | Chosen. Whoever else changes a table leaves a note when it sleeps or stops. A daily reading covers a writer that died first |

## Figures

Three coordinators of 1 GiB, a main table of 500,000 files with 12 columns, and 500 busy tables with 100 commits a second. Each is one run of 20 s on a machine with a load average of 60 to 110 on 32 cores,
so the waits are upper bounds. The first had two cores for each coordinator to itself; the second had three that other work shared; the third had three to itself.

| | Before, directory | After, directory | After, distant |
| --- | --- | --- | --- |
| Other tables | 20,000 | 20,000 | 620 |
| Small plans, worst p99, ms | 4,735 | 186 | 156 |
| Commits, p50 and p99, ms | 14,639; 28,377 | 10; 121 | 90; 377 |
| Busy tables by sequencer | 61, 302, 137 | 181, 156, 163 | 165, 169, 166 |
| Kill of the fullest, until each of its tables has committed | 2.7 s | 0.8 s | **3.5 s**; half within 1.6 |
| Overdue tables cleaned | 18 of 100 in 150 s | all 100 in 306 s | all 5 in 11 s |
| Peak RSS, MiB | 948 | 672 | 917 |

One coordinator with 3,000 idle tables in a directory took 0.05 cores. With 1,000 on the distant store it took 0.04, and made 0.4 requests a second.
While it is still reading its share of 20,000 it takes 0.17.

## What went wrong on the way

- The memory for tails was shared evenly among open tables, which left the main one a checkpoint every few commits. Half now goes by commits, and the job wrote 19 MiB where it had written 110.
- Sleep first waited for each table's audit and cleanup. On the distant store 1,000 idle tables then still made 193 requests a second after 20 s.
- Two runs on the distant store collapsed and were stopped: every connection was taken, logs seemed silent, and takeovers added to the load. A table's first check sent up to ten hedged reads, and later ones about three.
  Seldom asked checks now hedge late, and audits, following and cleanup of small tables stop while calls queue. The two were not timed apart. A slower store could still set that spiral off.
- A request that outlasted the quiet time wrote its slot to a sleeping table, which recorded no milestone for it. Found by reading.
