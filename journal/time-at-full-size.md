# Where the main job's time goes at full size

**The question.** At the usual rates and at ten times those, are the coordinators busy, waiting for the store, or held up by a few late tasks?
And is the benchmark itself a limit? Only a machine that runs nothing else can tell.

`bench job` now [reports](../verification/bench/README.md#where-the-time-went) what each coordinator's four cores did, from the kernel's counters, and when a merge's tasks ended.
Each column below is one run on a virtual machine of 32 cores and 64 GiB, with the distant store, 12 columns, and every answer right. The store and the disks were in memory, so no core waited for a disk.

## The limits

| | Limit | How it is counted |
| --- | --- | --- |
| A small plan | p50 32 ms, p99 55 | One round of hedged GETs for its proof, in simulation, and 2 ms of its own |
| A commit | p50 82 ms, p99 130 | One doubled PUT and one look, in simulation |
| A merge of 2M + 2M | 2 s | [12 core-seconds on 12 cores, ten round trips in turn, and 700 MB](a-merges-waits.md#the-roofline) |
| Three at ten times the rates | 9 s | 36 core-seconds on the four cores that the load leaves |

## Before the work on speed

| | `78b2bc69`, 60M files, disks of 10 GiB | Ten times the rates, 40M files, disks of 7 GiB: `cf08b1ac` with writes held back before parsing |
| --- | --- | --- |
| **Small plans**, p50; p99 of the worst class | 42; 92 ms, or 1.3 and 1.7 times the limit | 59; 700 and more. Before the merges 52; 113 |
| …of the mean | proof 36, processor 5, peers 1 | proof 49, processor 11, queue 10, permit 9, peers 6 |
| …of the slowest 1% | proof 56 to 86, processor 10 to 16 | queue 330, permit 146, store 70, peers 65 |
| **Commits**, p50; p99 | 96; 170, or 1.2 and 1.3 times | 125; 2,818. Before the merges 117; 209 |
| …of the mean | the store's write 90, processor 4 | the write 105, retries 53, turn 31, queue 25 |
| …of the slowest 1% | the write 149, turn 16 | retries after a refusal 2,433, turn 415 |
| **Merge** | 10.3 s, or five times | 35, 38 and 42 s, or four times |
| …planned after | 1.0 s, of which the store 0.64 | 0.6 to 1.2 s |
| …tasks done after: half; 90%; all | 5.6; 6.6; 7.7 s | 12 to 21; 18 to 24; 20 to 25 s |
| …a task's wait | 4.4 s: queue 3.4, store 0.39, its worker 0.33, proof 0.14, processor 0.10 | |
| …the last tenth | had as many files as the others. They queued for 4.7 s, and the last three waited 0.9 s for the store | had as many files as the others |
| …its commit | 2.5 s: processor 1.66, store 0.42 | 13 to 17 s: store 6.6, processor 4.0, turn 2.4, peers 1.0 |
| **Cores before the merge**, %: computing; kernel; network; idle | followers 12; 5; 3; 77, sequencer 26; 11; 1; 58 | followers 42; 18; 3; 38, sequencer 56; 20; 2; 21 |
| **Cores during it** | 46 to 57; 10 to 14; 2; 20 to 32. The host took 7 to 10 | 59 to 70; 12; 2; 15 to 26 |
| The 20 cores of the store and the load, idle | 83%, and 52 during the merge | 82%, and 67 |

What follows from it:

- **Plans and commits mostly wait**, for the store, and are within twice their limits when calm. Only fewer or better hedged round trips can help them.
- **The merge has no long tail, and its cores are not full.** Its tasks queue for places that others hold while they wait for the store. So the coordination must change first, and then the work: the compiler alone takes 0.45 cores of each coordinator.
- **At ten times the rates the damage comes at the merges' end.** Until their commits land, the p99 in any five seconds is at most 148 ms for plans and 248 for commits. Then 900 runs arrive, and it is 1,250 and 4,200.
- A cold cluster that meets ten times the rates at once makes 34 to 190 commits a second for 15 s, and has caught up after 40.

## The load generator was part of the collapse

The first run at ten times the rates ended with waits of 100 s, four terms, and 194 requests without an answer. But for 40 to 75 s at a time almost no request ended at all, while the coordinators had idle cores,
and the generator's own thread that starts plans ran 100 s late. Each of its 3,000 clients had a timer's thread and a pool for probes. It also came within 200 of its 20,000 open files.

All clients of a process now share those threads. The next run, which is the right column above, had at most 5,100 threads, and its requests were sent 0.3 ms late on average.
That run also held writes back before parsing and sent fewer probes, and the first had a profiler attached, which may have caused a takeover. So the share of each change is not known, nor which lock of the JVM the threads met at.

60M files at ten times the rates do not fit in 64 GiB with the store and three disks in memory.

A second limit of the generator showed once 300 tasks were read within a second. It then stood still for 2 to 8 s, and plans were charged for that. The first guess was the profiler, and wrong.
The kernel's stacks showed dozens of its threads in `shmem_fallocate`: the collector was growing the heap, and fresh memory is slow on a virtual machine. Growing it beforehand with small arrays did not help, since a run's bytes need larger pages. Arrays of 1 MiB did.

## After it

The usual rates at 60M files, for 70 s after a warm-up of 90, on 32 cores and 128 GiB with a quiet host. Three runs of each commit, in turn, under one load generator. Every answer was right.
Each cell has the runs in their order. The changes are timed together here, and few of them have been timed alone.

| | `3f34d537` | `fa8a1cc0` | Times the limit |
| --- | --- | --- | --- |
| Small plans, worst class, p99 | 73, 77, 78 | 87, 65, 74 | 1.2 to 1.6 |
| …of some minutes, p50 | 41, 42, 42 | 39, 38, 38 | 1.2 |
| …their p99 before the merge; during it | 66, 65, 71; 90, 83, 100 | 60, 55, 61; 86, 107, 106 | |
| …a needle's mean: proof; processor | 36.5; 3.4 | 35; 2.5 | |
| Commits, p50 | 134, 135, 134 | 91, 92, 90 | 1.1 |
| …p99 | 232, 216, 218 | 152, 147, 150 | 1.2 |
| …the mean's write; processor | 131; 3.1 | 86; 2.5 | |
| Older version, p99 | 116, 151, 107 | 126, 97, 84 | |
| Merge, s | 9.4, 9.4, 8.7 | 6.1, 5.6, 5.8 | 2.8 to 3 |
| …planned after | 0.9, 1.0, 0.8 | 0.9, 1.0, 0.8, of which the store 0.5 to 0.7 | |
| …tasks read: half; 90%; all (the middle run) | 2.1; 2.8; 3.1 | 1.4; 1.5; 1.6 | |
| …written by the workers | 2.4; 3.0; 3.2 | 2.3; 3.0; 3.8 | |
| …done | 4.8; 5.9; 6.2 | 3.3; 4.1; 4.8 | |
| …a task's mean: queue; worker; store | 2.8; 0.3; 0.37 | 0.6; 0.95; 0.31 | |
| …its commit | 2.6, 3.2, 2.6 | 0.9, 0.8, 0.9 | |
| Cores before the merge, idle % | 76 to 90 | 82 to 93 | |
| Cores during it, %: computing; kernel; idle | 42 to 67; 7 to 28; 15 to 44 | 42 to 67; 8 to 34; 12 to 43 | |
| Reads of the store a second; writes and listings | 1,320; 197 | 605; 243 | |

**The headline has not moved.** Calm plans are 6 to 10 ms quicker at the p99, but those during the merge are no quicker, and probably slower: it now does its work in less time, and four to nine threads queue for each coordinator's cores.
So the next step for plans is to keep a core free for them during a merge. For the merge it is the plan's wait for the store, and the workers' second, which is the benchmark's own.

## Ten times the rates

```sh
./ledgerline bench job --profile distant --files 60M --columns 12 --spill-cap 12GiB --keep /dev/shm/t --scratch /dev/shm \
    --warm-up 75s --duration 60s --commit-rate 500 --plan-rate 200 --writers 3000 --merges 3
```

Three runs of each commit, in turn, on 32 cores and 128 GiB. Both had the newer load generator and client, by `--launcher`. Times are in milliseconds unless marked.

| Run | Commit | Small plans, worst class, p99 | Commits: p50; p99 | Merges, s | Their commits, s | Terms | Peak MiB | Waited for the host, s | Answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `78b2bc69` | 10,879 | 34,865; 68,878 | none was confirmed | | 3 | 983 | 551 | 39 missing |
| 2 | `48bf3e1f` | 453 | 148; 502 | 48 to 55 | 14 to 23 | 1 | 959 | 277 | right |
| 3 | `78b2bc69` | | | | | | | 847 | the generator ran out of open files |
| 4 | `48bf3e1f` | 346 | 146; 405 | 50 to 58 | 9 to 17 | 1 | 965 | 371 | right |
| 5 | `78b2bc69` | 5,726 | 138; 8,905 | 51 to 62 | 9 to 19 | 2 | 974 | 42 | right |
| 6 | `48bf3e1f` | 877 | 139; 559 | 47 to 58 | 7 to 20 | 1 | 949 | 251 | right |
| | Target | 150 | 400 | 30 | | 1 | 1,024 | | |

- The collapse is gone, and no request of the two classes that were printed was refused. Before the merges, the p99 was 104 to 125 for plans of some minutes and 188 to 287 for commits.
- **The targets are missed, during the merges.** The coordinators' cores then computed 40 to 64% of the time and ran the kernel 14 to 20, and were idle 15 to 31. Five to eleven threads queued for them on average.
- The merges are five to six times their limit. Their tasks end after 34 to 41 s, and the commits then wait for their folds and for the store.
- Run 5 flatters the old commit's merges. Its slow requests came before them, from the cold start, and its p99 of commits during them was 284. That is better than the new build's 433 to 626, though on a quieter host.

**A kill during the merges still leaves a backlog** (`fa8a1cc0`, 40M files, one run, with 6 to 10% of the cores taken by the host). Commits paused for 1.8 s, and then had a median of 2 to 4 s and a p99 of 20 s until the load ended, 42 s later.
Plans had a p99 of 1.3 s. There was one takeover, and every answer was right. The new sequencer was 9% idle, and took about as many commits as came, so what the pause had left was never worked off.

## A failover at the usual rates

`fa8a1cc0`, 60M files, one run each, three seconds into the merge. The host took up to 11% of the cores in the first and 20% in the second. Every answer was right.

| The sequencer is | Pause of commits | Slowest commit | Slowest plan | The merge |
| --- | --- | --- | --- | --- |
| killed | 0.9 s | 1.3 s | 0.9 s | 12.2 s |
| frozen | 1.25 s | 2.1 s | 1.8 s | 16.0 s |

## Later runs

[Bulk threads](bulk-threads.md) and [working a backlog off](working-a-backlog-off.md) took up what the last two sections left. [600M files](ten-times-the-user.md) has the same table for sixteen coordinators.

## With bulk threads

The two commands above, at 60M files and with 60 s measured after a warm-up of 60 (75 at ten times the rates). Three runs of `012a5511` alternated with three of `3f34d537`, which ran only the usual rates. Every answer was right.

| | `3f34d537` | `012a5511` | …at ten times the rates |
| --- | --- | --- | --- |
| Small plans, worst class, p99 | 74, 75, 68 | 66, 64, 63 | 95, 90, 100 |
| …during the merge | 93, 84, 72 | 92, 97, 78 | |
| Commits, p50 | 135 to 138 | 96 | |
| …p99 | 225, 220, 228 | 154, 153, 150 | 220, 201, 202 |
| …during the merge | 235, 239, 282 | 307, 356, 263 | |
| Older version, p99 | 201, 124, 95 | 65, 60, 75 | |
| Merges, s | 10.4, 9.2, 8.3 | 5.7, 5.8, 5.6 | 16 to 20 |
| Reads of the store a second | 1,330 | 611 to 619 | |

[The release's own figures](figures-of-0.5.0.md) came later.

## What stands in the way

Single runs of `96b5e671` on a virtual machine of 32 cores, whose host took 3 to 28% of them. Every answer was right. None of them showed a change that was worth its risk.

| Question | Measurement | What stands in the way |
| --- | --- | --- |
| Why is a commit's median over 85 ms? | Of a mean of 110 ms, the write took 97, where a lone PUT's median was 56 and a GET's 30 | A commit waits for the slower of two PUTs, and then for the slower of [two looks](mirrored-records.md). Sending each look twice would by my estimate save 6 ms, and pass the target for reads |
| Why are commits slower during a merge? | The median rose from 100 to 140–210 ms in the four seconds in which the workers uploaded. The slowest 1% spent 224 of 322 ms in the write. MinIO went from one core to three | Probably the one MinIO that takes both, and now gets the uploads in less time. A store that scales was not tried |
| Why is a merge slower among flat paths? | 8.6 s at 60M files and 40 columns, under a profiler, with the four cores 13% idle. Of 5,440 samples, checking results had 715, the compiler 657, look-ups of paths 476 and indexes 412 | No one cost. The floor needs a cheaper check and warm code together |
| Did 100 large commits get slower? | `bench checkpoint --files 5M` took 11.2 s for them, against 11.8 at `3f34d537` | Not in this release. The 7.4 s of the first comparison were of an earlier build and another machine |
| Does a freeze at ten times the rates end? | 36M files, frozen for 16 s amid three merges. Commits paused for 1.5 s, and their median was under 250 ms again 12 s after the freeze began. The merges took 34 s | The two survivors were 8% idle. **The target of 5 s is missed**: three coordinators have no third to spare during three merges |
