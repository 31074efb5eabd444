# Making a merge give way

## The problem

Small plans' p99 was 55 to 61 ms when calm, and 86 to 107 during a merge. At ten times the rates it was 346 to 877, and three merges took 47 to 58 s.
[Turns](turns.md) bound only the threads that compute. The store's client, the members' fetching and the compiler ran beside them, and bulk work could not use the core that was kept free.

Every figure here is a single run on a virtual machine of 32 cores, with four for each coordinator, and with every answer right. Its host took between 0 and 50% of the cores, so **no old and new build were timed alternately under like conditions**.

## What the slowest plans waited for

| Cause | How it showed | What was done |
| --- | --- | --- |
| The merge's calls shared plans' connections and fetchers, and slots' hedges | By reading only. One queued call of the log makes a process thrifty for 3 s, and proofs are then hedged after 75 ms. With the change, none queued during the merges of three runs. Nobody looked without it | The class `BULK` has the background's share of the connections, and its own hedges and fetchers |
| Threads queued for the cores | Four to nine on four cores | Lower priority, below |
| Pauses of the collector | 7 to 14 ms, two or three times a second. Those of 20 to 56 ms came in the seconds when the workers began. A task allocates about 20 MB | Only the marking that new classes set off is gone. Halving the allocation would spare about three pauses a merge |
| **The benchmark's store** | With 40 columns, the slow plans lie in the seconds in which the workers upload 1.1 GB, and MinIO's own p99 is then 13 to 20 ms over the whole run. In the second with most results, 91 and 126 in two runs, plans' p99 was 64 and 68 | The workers now write at a lower priority. MinIO still serves both |
| The benchmark's own threads | Plans were sent 0.9 s late while 900 workers started two threads each. That this was the cause is a guess | The analysts' threads start beforehand, and uploads share a pool. It has not recurred in one run |

## Ways to tell the kernel

A small program woke a thread five times for each "plan", beside five spinning threads on four cores, and added up the time lost. One run of 3 s each, on a shared machine.

| The spinners | Lost, p50; p90, ms | Can be undone without privileges |
| --- | --- | --- |
| As the others | 2.6; 4.2 | |
| `SCHED_BATCH` | 2.5; 4.1 | yes |
| …with slices of 10 ms | 0.3; 4.2 | yes, from Linux 6.12 |
| `SCHED_IDLE` | 0.4; 3.2 | no |
| Nice 10; nice 19 | 0.1; 0.3, both | no |

`ac2073f1` tried these in the coordinator, through a native library, for all costly work and for the compiler. With nice 10, a cold cluster at ten times the rates never caught up: commits waited 6 s at the median **before** the merges.
The likely cause is that the compiler got no time, and it may also have been the costly work that commits wait for. It was reverted.

## The design

- **Only work that never touches the log runs low:** checking, indexing and looking up a result, folds, the members' fetching of results, and the rehearsal. A request's thread can draft a slot or catch up for all others, so it hands such work over and waits.
- **Such threads stay low**, so no native library is needed: the launcher has the JVM pass Java's priorities on. A thread inherits its parent's, so one that a bulk thread asks for is started by another. Both were checked by hand without root.
- **Nice 10, not 19 or idle.** A bulk thread can hold a lock or delay a pause, and other programs may share the machine. Among busy programs of the same group, a merge now gets a tenth of their weight.
- **They take turns at all cores.** Without turns, more would be preempted while they hold a lock.
- **Their creates are sent again when late.** The last one or two of 300 results had waited over a second for one stalled write.
- A process under 512 MiB has no room for more threads, and works as before. So does one that the launcher did not start, or not on Linux.

## What it gave

A merge of 2M + 2M files. Waits are in milliseconds. The p99 during one merge rests on about 300 plans, of all four classes.

| Store; files; columns | Build | Merge, s | Its plan and commit | Plans' p99 before; during | Commits' p99 during |
| --- | --- | --- | --- | --- | --- |
| Distant; 60M; 12 | `fa8a1cc0`, three runs | 5.6 to 6.1 | 1.8 | 55 to 61; 86 to 107 | |
| Distant; 40M; 12 | `e6997c08` | 5.6 | 1.9 | 61; 69 | 262 |
| …the sequencer killed | | 5.9 | 1.6 | the slowest 584 | 811 |
| …frozen | | 6.9 | 1.6 | the slowest 856 | 1,268 |
| Distant; 24M; 40 | `c0d66582` | 6.9 | 2.0 | 57; 127 | 310 |
| Directory; 24M; 40 | without bulk threads | 5.8 | 0.5 | 5; 46 | 31 |
| Directory; 60M; 40 | `c0d66582` | 4.4 | 0.7 | 7; 46 | 23 |
| …12 columns, hashed | | 3.8 | 1.0 | 7; 22 | 42 |

The failovers had taken 12 and 16 s on a busy host, where the benchmark's workers stalled. Nothing here aimed at them.

| Ten times the rates; 40M files; 12 columns | Plans' p99, worst class | Commits' p99 | Tasks done, s | Merges, s |
| --- | --- | --- | --- | --- |
| `48bf3e1f`, 60M files, three runs | 346 to 877 | 405 to 559 | 34 to 41 | 47 to 58 |
| With bulk threads, and [no indexes of results that are folded](folded-results.md#less-work-and-no-stalls) | 179 | 228 | 15.5 | 34 to 53 |
| …and folds from their own copies (`e6997c08`) | 833, of which the benchmark was late for most | 237 | 15.5 | 24 to 26 |
| …and 49 results that wait for the store in place of 29, late creates sent again, and the benchmark's threads (`c0d66582`) | 106 | 214 | 10.5 | 19 to 21 |

Each row also has others' work on commits, compaction and the store's client.

## What is left

- **With 40 columns, both merges miss their targets**, of 6 and 4 s. On a directory the cores are 90% busy: a result takes about 35 ms, of which checking its statistics is half and indexing a third. The compiler takes 0.4 to 0.7 of each coordinator's cores during a first merge, in spite of the rehearsal.
- **Plans on a directory are no quicker during a merge.** The slowest spend their time on a thread. Pauses and the compiler are the suspects, and were not told apart.
- **The plan waits 0.2 to 0.4 s for the store.** It was 0.4 to 0.7, partly on larger tables. All sections are now surveyed in one wave, whose own gain is within the noise.
- **A merge's commit holds other commits up for about 0.1 s**, since it must open a slot with all earlier ones confirmed.
- **A result still takes three rounds of writes.** Its marks could go beside its fetch, for 80 ms, but a handle that is then refused would have used its runs up.
