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

## With tenures

The whole company has not been run on a machine that can carry it. These runs had the distant store, three coordinators and a main table of 500,000 files.

**At the full rates, on 32 cores with a load average of 100 to 200, it collapsed twice**, with 1,000 and with 20,000 tables. Each coordinator got one or two cores, and MinIO's own p99 was 230 to 500 ms. Both runs were stopped.
They show what a cluster adds to an overload: in the second, over 300 takeovers had the reason that the store was quicker for the follower, which was as crowded as the sequencer.

| Change | Why |
| --- | --- |
| A follower whose own calls have lately queued challenges no stuck sequencer | One quick probe between two queues shows nothing. A sequencer that has lost its store is still replaced |
| A silent log is no longer exempt from the pause of background work. It gets one request | A log counts as silent while any read of it waits, so in a queue nearly all were exempt |
| Small tables are not followed for 3 s after a log's call has queued, and all their background work waits during a failover | A follow without the sequencer's word is a probe, of about 16 requests |
| A quiet table's wait does not hedge the look at the tenure early | All tables share that look, so it never counted as seldom. It fell from 160 to 132 a second in each series |

Whether these end the collapse was not measured. [The bill](the-bill.md) has more changes, which take two twins and most listings from each lone commit.

Nine cores to themselves, two for each coordinator, carried a third of the rates: 500 busy tables with 30 commits a second, beside 12 commits and 5 plans. The second run has the last change and the pause during a failover, and lost a tenth of its time to the host.

| | First run | Second |
| --- | --- | --- |
| Main table: commits' p50 and p99; plans' worst p99, ms | 108, 156; 79 | 141, 321; 348 |
| Busy tables' commits: p50; p99, ms | 130; 985 | 175; 1,531 |
| Requests a second | 1,720 | 1,670 |
| Kill of the fullest, until each of its tables has committed | 174 tables in **6.8 s**; half in 3.8 | 183 in **7.4 s**; half in 3.6 |
| Overdue tables cleaned | 5 of 5 in 17 s | in 19 s |

Every answer was right. Both runs lie in the first minute of those tables, when each is loaded by its followers, read for its upkeep, and often handed over.

**The failover is bound by requests.** Three quarters of the takeovers were done in about 2 s. The store, on three cores, then served 2,000 to 2,200 requests a second, and about 15,000 in all, the steady load included.
The takeover itself needs 9 or 10 for a table. The rest is the survivors' loading of tables that slept there, their proofs of the store, the note of the folder, the first commit, and its milestone and audit.
So the next step is to make those once for a tenure and not for a term, beginning with the proofs, the witnesses and the roster's listing in each roll call.

Each coordinator reads about six of its tables a second for their upkeep, with some 30 requests each. By arithmetic 20,000 take three of them 18 minutes, if the store is not crowded.

## Stored bytes

9,200 commits of ten files with 40 columns, at 200 a second, on a table of 100,000 files in a directory. One run.

| KB for each commit | |
| --- | --- |
| Slots | 5.9 |
| Runs, indexes and bitmaps, of which one copy of the ten files is 4.1 | 14.5 |
| Roots | 0.06 |
| **All** (target 8) | **20.4** |

A larger table adds 4 KB or more for each further tier of compaction. **The floor is 10 KB**: the slot, which history and streams read, and one copy in a run.
Deflate takes 27% off a slot, which leaves 8.4. So the target needs all of compressed slots, no retired run at all, and no indexes.
Retired runs are what make [an older version](older-versions.md) quick. With thinned roots such plans took a second, so none of this was built.
