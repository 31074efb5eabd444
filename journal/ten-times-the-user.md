# 600M files, with tenures

**The question.** [The last run at this size](merges-on-the-members.md#on-50-machines) missed every target, and never recovered from the kill of its sequencer during the merges.
Since then came batches, a write window, tenures and folded results, all timed on one machine with three coordinators and at most 60M files.
There, each coordinator holds the whole table. With 600M files each holds a sixteenth, so nearly every plan and look-up needs other members.

1. Are small plans within 120 ms and commits within 250, at the p99, before and during three merges?
2. Are they again within 3 s of a kill of the sequencer and a power cut of a tenth of the workers?
3. If not, where does the time go?

One machine cannot answer: the table takes about 150 GB in the store and as much again on the disks, and sixteen coordinators need 64 cores.

## The machines

| Machines | Cores each | What |
| --- | --- | --- |
| 12 | 4 | Single-node MinIO servers for the runs |
| 1 | 4 in run A, then 8 | The one for the log and the catalog. From run B on its objects were in memory |
| 16 | 6 | A coordinator of 1 GiB, pinned to four cores, with 20 GiB of disk and its own relay with the profile `distant` |
| 2 | 4 | `ledgerline worker` |
| 10 | 2, and 8 for shard 0 | 3,000 writers |
| 6 | 4 | Analysts |
| 20 | 2 | Merge workers |

They are virtual, joined by tunnels with a round trip of 2 ms or more, and share their hosts with others. Through the relay a calm GET took 38 ms and a PUT 72. The whole took about 170 core-hours.

```sh
ledgerline synth shipments --files 600M --columns 12 --shard $I --shards 16      # with 210M dead rows and four indexes: 506 s
ledgerline bench drive … --writers 3000 --commit-rate 500 --plan-rate 200 --day-rate 0 --hour-rate 0 --merges 3 --merge-files 2M
```

Easier than production: 12 columns, no large plans, 24 GiB of page cache beside each disk, and no parity in the store. From empty disks, all sixteen had their shares of 9.1 to 9.9 GiB after 75 s.

## The runs

Commit `f3f3bb1c`, one run each, on the table that the last had left. Waits are p50; p99 in ms. Plans are ranges and prefixes, the worst class or close to it.

| Run | When | Small plans | Commits | Merges, s |
| --- | --- | --- | --- | --- |
| | Target | 120 | 250 | |
| A: cold processes, the log's server short of cores | all 100 s after 70 of warm-up | 319; **3,385** | 720; **37,388** | 86 to 88 |
| B | calm | 73; **303** | 154; **444** | |
| | during the merges | 87; **592** | 164; **796** | 27 to 34 |
| | after them | 82; **366** | 159; **458** | |
| C: the sequencer killed at second 57, and the power of two of the twenty workers cut at about 63 | calm, 15 to 50 | 64; **289** | 141; **338** | |
| | the merges begin, 50 to 56 | 98; **554** | 167; **1,191** | 38 to 56 |
| | 56 to 66 | 91; **914** | 172; **1,347** | |
| | 66 to 80 | 78; **363** | 156; **574** | |
| | 80 to 120 | 88; **402** | 189; **481** | |

No answer was wrong in 304,739 requests. In A, one commit gave up after 68 s, and landed when it was repeated. The peak RSS was 939 MiB. The workers that lost power left no record; their tasks were done again.

1. **Every target for a p99 is missed**, by 1.4 to 2.5 times when calm and by 3 to 5 during the merges. That is no better than the last run at this size, which had five columns and other hosts.
2. **The kill leaves no backlog.** A successor took over after 0.7 s, and there was no other takeover. The longest pause was 1.1 s for commits and 0.5 for plans. In the ten seconds from the kill, the median commit was 5 ms slower than before it.
   The last run's p99 was 7.6 to 34 s, until its end. "Within the targets after 3 s" cannot be shown, since they were missed before.

## Where the time goes

Run B, means in ms.

| | Limit | Mean | Of which | Slowest 1% | Of which |
| --- | --- | --- | --- | --- | --- |
| A range or prefix | about 50: a round of looks, and a round to the members | 107 | members 28, proof 23, processor 15, sending 12, disk 7, retries 7, store 6 | 586 | retries 231, processor 85, members 82, store 52, proof 47, disk 30 |
| A commit | about 105: a PUT and a look | 181 | write 101, turn 25, members 15, forwarding 12, processor 8, disk 7 | 879 | retries 204, **disk 197**, processor 134, write 103, members 60 |
| A merge's plan | under 1 s | 5.3 s | processor 2.0, members 1.7, store 0.9 | 11.1 s | |
| Its tasks: half; 90%; all | | 7.7; 9.6; 12.8 s in the middle merge | a task's 3.5 s: queue 1.3, store 0.8, members 0.5 | | The last tenth had as many files as the rest, and queued |
| Its commit | 1 s | 11 to 21 s | | 21.4 s | members 8.8, processor 6.5, store 4.7 |

| Cores of a follower, % | Computing | Kernel | Idle | Taken by the host |
| --- | --- | --- | --- | --- |
| Calm | 14 to 21 | 8 to 13 | 8 to 74 | 0 to **63**; median 11 |
| During the merges | 20 to 42 | 14 to 23 | 16 to 56 | 1 to **46** |
| The sequencer: calm; during them | 30; 40 | 18; 21 | 48; 35 | 2 |

- **The coordinators mostly wait, and the sequencer is no longer the limit.** In B, one member lost 63% of its cores to its host and two others 30%. A plan needs ranges from many members, so the slowest probably sets the tail.
  That is inferred: waits were not recorded by member. The next thing to try is to ask the holder of the second copy sooner, and to prefer it while the first is slow.
- **The slowest commits wait for the local disk**, as in the last run. One in a hundred removes 450 files, and probably reads as many pages in turn.
- **A merge's plan and commit take longer than its tasks.** Each runs on one coordinator, which borrows what it lacks.
- Coordinators had 18 full collections, of 158 to 552 ms. Twelve were in run A.

## Run A: a slow log feeds itself

The log's server had four cores, of which its host took 30 to 50% for much of the run. At second 12 the sequencer's writes took 1.7 to 4 s, it ended its own term, and the followers fell behind.
They then read the log from the store, and logged "catching up with the log for 10 s" 266 times or more. One follower listed `log/` 1.4 times a second, averaged over the rig's whole life; on MinIO a listing reads every object's metadata.
Clients moved to the six members that still served them, so those made 83% of the plans. Commits were still 3 s behind at the p99 when the load ended.

With twice the cores and its objects in memory, that server was 21% busy, and nothing like it happened. But the processes were warm by then too, so the two causes were not told apart.
Followers that lag should take slots from each other and list less, since their help is what a slow store can least afford.

## The second question

Slow members and lagging followers have been mended on one machine, with six coordinators at most, and with a slowness that the benchmark made. Do those changes bring the p99 down where sixteen members hold a sixteenth each, and are slow as real hosts make them?
And does a cold cluster still fall behind? The same machines run the build before those changes and the one after them, in turn.

The machines were as in run B, on other hosts, and the whole took about 235 core-hours. "Before" is `96b5e671`. "After" adds [slow members](slow-members.md), [catching up from peers](catching-up-from-peers.md) and work on failover:
runs 1 and 3 had those changes as they were first committed, and 5 and 6 are `32e4ce4c`. Each run but the sixth began with new processes, and had 60 s of warm-up. Waits are the p99 in ms of ranges and prefixes, and of commits.

| Run | Build | The host took of the sequencer | Calm: plans; commits | During the merges | Merges, s | |
| --- | --- | --- | --- | --- | --- | --- |
| | Target | | 120; 250 | 120; 250 | | |
| 1 | after | 11% | 272; 331 | 503; 515 | 53 to 60 | Not valid: eight load generators began too late, so it had 398 commits a second. The disks had only just been filled |
| 2 | before | 6% | 233; 361 | 802; 697 | 27 to 32 | |
| 3 | after | 13% | 190; 261 | 559; 1,018 | 30 to 36 | |
| 4 | before | 28% | 459; 1,107 | 885; **41,288** | 71 to 73 | Writes of runs timed out for 25 s, probably at one stalled server. Commits waited for a checkpoint, the table changed hands, and 37 requests got no answer |
| 5 | after | 3% | 179; 380 | 950; 707 | 26 to 29 | |

Then the sequencer was killed at second 97, amid the merges. In run 6, two of the twenty workers lost power a second later. Waits are p50; p99.

| Run | Build | The host took of the successor | Calm | Commits, 96 to 106 | 106 to 120 | 120 to 150 | Plans, 96 to 106 | Pause, s | Merges, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | after | 14% | plans 66; 180, commits 151; 270 | 6,201; 22,151 | 8,741; 22,135 | **4,547; 18,596** | 151; 2,427 | 1.6 | 40 to 60 |
| 7 | before | 6% | plans 69; 221, commits 151; 403 | 214; 2,124 | 164; 379 | 159; 375 | 117; 1,671 | 0.9 | 42 to 46 |

No answer was wrong in about 655,000 requests. The highest peak RSS that was read, of two sequencers, was 941 MiB.

1. **The targets are still missed.** Calm plans gained about a fifth at the p99: 179 to 190 in three valid runs, against 221, 233 and 459. Nothing else differs by more than the runs of one build do.
2. **Followers no longer fell behind.** None logged "catching up" in runs 3 and 6, where that was looked for. But the log's server was never short of cores, so run A's trigger was absent.
3. **The sequencer has too little to spare.** Its machine used 2.5 to 3.1 cores, relay and tunnels included, where a follower's used about 2. In run 6 the successor's commits waited for their turn, with writes as quick as usual, and it never worked its backlog off. That it lacked processor time is inferred.
   Nothing moves a table away from a slow sequencer that still answers. That is the next thing to build: the members now know who is slow, and a handover costs little.

A profile of run 7's successor, from 28 s after the kill, showed 2.1 busy cores and no large item: of 4,154 samples, the collector had 594, calls to the store about 530, requests from followers 396, the compiler 256, the drafts 185, counting the table's rows 152, and a compaction 138.
The last two need not run there. Through tunnels, the kernel takes two fifths of a coordinator's processor time, and a plan's mean is 113 ms, so these machines cannot show 120 at the p99.

## The third question

For one machine of 32 cores: a kill left a backlog with those changes, and none without them, in one run each. Did they cause it, or the successor's host?

```sh
./ledgerline bench job --profile distant --files 30M --columns 12 --coordinators 5 --spill-cap 4500MiB --warm-up 55s --duration 54s \
    --commit-rate 500 --plan-rate 200 --writers 3000 --merges 3 --merge-files 1500k --fault kill:sequencer@78
```

Three runs of each, in turn. Five coordinators are enough for one to be found slow. Every answer was right, and each run had the one takeover.

| | `32e4ce4c` | `96b5e671` |
| --- | --- | --- |
| The host took, % of a coordinator's cores during the merges | 6 to 8; 3 to 4; 9 to 13 | 4 to 6; 5 to 10; 1 |
| Pause of commits, s | 0.98, 0.88, 1.01 | 0.93, 0.95, 0.77 |
| Seconds until a second's median commit was under 250 ms | 6, 4, 3 | 4, 2, 1 |
| Commits' p99 | 1,061, 834, 1,282 | 1,282, 1,014, 728 |
| Commits' refusals | 0, 193, 740 | 7, 2, 0 |
| Plans' p99 | 759, 455, 950 | 762, 524, 435 |
| Merges, s | 20 to 22; 19 to 21; 26 to 28 | 20; 19 to 25; 15 to 17 |

Neither build left a backlog here, and their waits overlap. But the newer one took two seconds longer to settle in each pair, and refused more commits in two. **So a small regression is possible, and the question stays open for 600M files.**
The suspect is that a busy successor is found slow, and goes in and out of readiness several times a second, as run 6's log shows.
