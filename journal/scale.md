# Load on S3, and on many machines

These were the first runs. [600M files on 1,000 machines](thousand-machines.md) has the later ones, with the changes that these led to.

## The machines

Virtual machines with AMD EPYC cores that differ by up to a factor of two, joined by tunnels that use those cores, with a round trip of 2 to 4 ms.
Coordinators had four cores, `--memory 1GiB`, `--spill-cap 21GiB` and tokens. Writers and workers had one core and only the first compiler.
Each run was made once, on one table: 60M live files, 21M removal records, 40 columns, dated paths, 24 GB.

The store was MinIO 2025-01-20 without parity, first over four machines of eight cores and then on one. **That one had too little disk, so two of its four
drives were in memory.** Amazon's own service was not tried. In the large runs each load generator's machine also asked the coordinators for `/health` every 18 s,
because these tunnels delay the first packet on an idle path.

## Ten times the load, on 998 machines

Eight coordinators of commit d33abb6, 3,000 writers on 680 machines, analysts on six, and 300 workers; the store's machine and three idle ones make 998.
Two more had failed to start. Writers and analysts had the client of e8d1c3b; the workers and the first shard had an older one. The coordinators were warm, from
plans on this table and 45,000 commits on another. **The table had 60M files, not 600M**: the store's one machine held little more.

```sh
ledgerline bench drive --shard $I --shards 986 --analyst-shards 6 --worker-shards 300 --start-at $T --history h$I.jsonl \
    --warm-up 60s --duration 240s --writers 3000 --commit-rate 500 --plan-rate 200 --merges 3
```

Three merges of 2M files opened at second 140. Thirty workers' processes were killed at 142, and the sequencer at 240, all with SIGKILL.

| class, in ms | before the merges (60 to 140 s): p50 | p99 | maximum | all 240 s: p50 | p99 | maximum |
| --- | --- | --- | --- | --- | --- | --- |
| needle | 41 | 266 | 1,223 | 48 | 677 | 1,945 |
| range or prefix | 54 | 775 | 1,535 | 65 | 834 | 2,130 |
| minutes | 57 | 393 | 1,365 | 69 | 821 | 1,997 |
| day and column | 36 | 300 | 1,096 | 42 | 637 | 1,749 |
| older version | 121 | 890 | 890 | 220 | 1,353 | 2,292 |
| commit | 37 | 168 | 317 | 19,546 | 122,683 | 157,418 |

**Every target for latency was missed, and from the merges on, commits did not keep up.** They ran at 500 a second until second 140, and then mostly at 180 to 450.
The last was acknowledged at second 394. Plans went on at 200 a second throughout.

- **Outage.** The successor logged its takeover 0.48 s after the kill, and acknowledgements paused for 1.04 s. Small plans that were due around then took 584 ms at most.
  There was no other takeover of this table. The longest pauses, 4.3 and 4.8 s, came just after the first two merges were acknowledged.
- **Merges.** All three committed, after 182 to 192 s. The surviving workers were done at second 158, and the 85 lost tasks were redone by 188. The commits then took
  134 to 144 s. The kill fell within that, so the successor had to begin them again.
- **Peak RSS** was 897 to 932 MiB, and the local disks held 16 to 20 GB.
- **The limit was the sequencer's four cores.** Its machine was 73% busy before the merges and 88 to 92% after, and its successor's 85 to 87%. The store's was 26 to 56% busy and
  sent 80 to 170 MB a second on average, where it had sent over 600. The sequencer was not profiled. It also served its share of plans, among them plans of the last hour that
  grew to 1.3M files, and clients send a commit twice once it has waited a second. Keeping plans off a busy sequencer is the first thing to try.

**`bench report` failed this run**: of 211,544 requests, 3 got no answer, and it found 113 other problems. They were traced as follows.

- Three commits gave up after a minute, with `outcome_unknown`. Exactly three versions had no owner, and each fell within the wait of one of those commits.
  The checker takes an unanswered commit for one that did not happen, and so miscounts later plans.
- Two commits seemed older than what another client had seen, with `--clock-skew 100`. Set against neighbouring versions, the shards' clocks lay between -96 and +42 ms,
  and both cases involve the one at -96.
- On a copy of the histories with those three versions entered, and with `--clock-skew 150`, all 211,544 answers were right. The versions were inferred
  from the histories, not read from the log, which was gone by then.

The tasks of killed workers are in no history, but the final check planned all that the merges rewrote.

## The main job with 300 worker nodes

Commit a287327 on three coordinators, which were restarted just before with their indexes on disk and fetched the paths
again. 300 writers on 42 machines, analysts on six, and each of the merge's 300 tasks on a machine of its own.

```sh
ledgerline bench drive --shard $I --shards 348 --analyst-shards 6 --worker-shards 300 --start-at $T --history h$I.jsonl \
    --warm-up 60s --duration 300s
ledgerline bench report --clock-skew 100 h*.jsonl
```

| class | p50 | p99 | maximum | target for p99 |
| --- | --- | --- | --- | --- |
| needle | 21 ms | **389 ms** | 1,060 ms | 100 ms and two round trips |
| range or prefix | 27 ms | **381 ms** | 1,108 ms | |
| minutes | 32 ms | **188 ms** | 1,061 ms | |
| day and column | 19 ms | **255 ms** | 1,083 ms | |
| older version | 73 ms | **814 ms** | 1,572 ms | 500 ms |
| last hour, first file | 24 ms | **143 ms** | | 100 ms |
| commit | 15 ms | **198 ms** | 577 ms | 50 ms and two round trips |

- All 36,704 answers were right, with no refusal and no takeover. Peak RSS was 876, 848 and 852 MiB.
- The merge of 2M + 2M files took **12.0 s** (target 10), of which the plan took 0.3 s and the commit 2.8 s.
- The tails come from the 40 s after the merge opened: p99 over all small plans was 802 and then 455 ms there, and 75 to 115 ms in
  every other 20 s but the first. Four stack dumps of the sequencer were taken in that time, and may have added to it.
- A whole day came at **1.4M files a second** (target 3M). That is 257 MB a second, about what one of these machines can send.
- On average the coordinators' machines were 19 to 26% busy, and the store's 14%.

## Plans a second

Commit ba3e70c, with no commits, on MinIO over four nodes. 21 analysts for each coordinator, on seven machines, asked without pause
(`--plan-rate Infinity`) for 20 s after 10 s. Every answer was right.

| coordinators | plans a second | against one | worst p99 | coordinators' machines busy |
| --- | --- | --- | --- | --- |
| 1 | 212 | | 237 ms | 86% |
| 2 | 408 | 1.9 | 264 ms | 90% |
| 4 | 973 | 4.6 | 212 ms | 82 to 92% |
| 8 | 1,418 | 6.7 | 311 ms | 72 to 92% |

The coordinators' cores were the limit: about three of the four went to the process and the rest to the tunnel. A plan averages 430 KB.
The machines differ: in the run with eight, the slowest sent 56 MB a second and the fastest 103. That explains 4.6 and 6.7.
The order was 8, 8, 8, 4, 2, 1, 8 on the same processes. The first three runs answered only 10,344, 8,587 and 16,823 plans in 30 s, against
39,874 in the last. The JVMs were new and 300 machines were joining the network meanwhile; which mattered more is not known.

## The runs that failed

Three early requests for machines were refused, so the cluster grew from 2 machines to 7, 14, 30, 60, 360 and 998.

| run | machines | store | outcome | cause |
| --- | --- | --- | --- | --- |
| `synth` of 60M | 4 | four nodes | 1,086 s, of which writing took 120 | a full local disk froze the cache |
| main job, 120 s, nearly cold | 14 | four nodes | 135 of 18,722 requests gave up, all others right. Small plans p99 29 s, and 600 to 700 ms once the indexes were built. Merge 26.7 s | a cold start at full rate; reading ahead filled the disks; MinIO's locks |
| `bench reset`, twice | 14, 60 | four nodes | 102 s, and then given up after 265 s | see the open problems |
| main job, 300 workers | 360 | four nodes | all 36,704 right. Small plans p50 200 ms, p99 1.4 s; commits p50 282 ms, p99 11 s; merge 36.8 s; nine needless takeovers. From about 230 s on, the table was also being copied off the store | MinIO's locks |
| ten times the load, new JVMs | 360 | one node | no recovery in 135 s. Small plans p99 16.5 s, commits about 11 s. Not checked, since the writers' histories were not collected | the clients' probes |
| the same rates, with the commits on a small second table | 360 | one node | commits waited up to 9 s, caught up after about 70 s, and then took 33 to 46 ms on average. Not checked | a cold start at full rate |

After the second reset, each run began from the log as `synth` had left it: the coordinators were stopped, and later slots and roots were deleted
from the store's disks.

## What the runs changed

**A probe asks for several slots at once** (b1a65f0). This came from a rehearsal on one machine, with a relay that delayed each request to MinIO
by 10 ms: two coordinators, 3M files, 500 commits and 40 plans a second. A plan took nine round trips. The probe read slots in turn, as slowly as the
sequencer wrote them, and reached the end only once its window had grown. Now the first round asks for three more slots than the last probe found.

| one run each | small plans, p50 | worst p99 | GETs |
| --- | --- | --- | --- |
| in turn, with a thread that reads ahead | 103 to 112 ms | 217 ms | 15,745 |
| several at once, with that thread | 40 to 44 ms | 108 ms | 19,482 |
| several at once, without it | 40 to 43 ms | 110 ms | 17,846 |

So the thread was removed. Asking the sequencer for the head would spare the store altogether, but a plan's freshness would then rest on a second process.

**Reading ahead follows a reader, not the cache** (ba3e70c). Coordinators of a 24 GB table filled 20 GiB of local disk. Any read that crossed a chunk's end among
present chunks counted as sequential, so plans that read paths pulled in the statistics behind them. Now only consecutive reads count. The main job
then ended with 14 to 16 GB.

**A full disk evicts** (2c10b3b). `synth` had 8 GiB of disk under a cap of 20. Once it was full, each new cache file was the one to be dropped. The fix has a unit test,
but that `synth` was not repeated, so how much of the 16 minutes it saves is not known.

**Clients test an avoided coordinator once for each request** (e8d1c3b). A slow start made all 3,000 writers avoid all coordinators, and each then read the
table at each of them about once a second. One coordinator had 3,240 such reads queued, and refused 134,683 requests in all. Backing off would also thin them, but a client
with two coordinators could then have none that it trusts when the second freezes. After the change, a like start saw at most 60 such reads a second at a coordinator, and recovered.
Pings of `/health` still reached 1,100 a second there, although they now slow down as a wait grows.

**MinIO went from four nodes to one.** The first guess was that large plans clogged the tunnels, but the waits stayed without them. In a MinIO cluster a GET takes a read lock, also on an
absent object, and a PUT that meets it sleeps before it tries again (`lockRetryMinInterval`, 250 ms, in `drwmutex.go`). Every probe reads the very slot that is written next.
Forty conditional PUTs of 7 KB with `curl`, while others asked for the same key:

| MinIO | no readers, p50 | two readers, p50 | maximum |
| --- | --- | --- | --- |
| four nodes | 23 ms | 183 ms | 582 ms |
| one node | 15 ms | 12 ms | 53 ms |

Wider probes take more of those locks, and the narrow ones were not tried on four nodes.

## Open problems at the time

- **A cold coordinator cannot take the full load.** With an empty disk, eight at once needed 107 to 136 s for the paths and four indexes. With the indexes kept, they needed
  46 to 67 s for the paths, since the cache of S3 ranges does not outlive its process. New JVMs then need another minute at 500 commits a second.
  Paths have since been made to [outlive it](local-disk.md).
- **A restore of scattered removes is slow on S3.** It copies statistics from every part that holds a removed file, 256 KiB at a time. The second reset had about 30,000 such files
  and was fetching 35 MB a second. It also ran without the guessed reading ahead, which may have made it slower than the first.
- **A plan costs about 15 ms of CPU** on these machines. It was not profiled there.

## Earlier, on one machine

MinIO 2025-01-20 on loopback, and tables of 10M files or fewer.

### The largest run on one machine

Commit 1753aa0. 3M files with 12 columns; three coordinators of 1 GiB, MinIO and twelve load generators, all on the same
eight cores. 1,000 writers offered 500 commits a second, analysts 100 small plans a second, and three merges of 100,000
files ran at once on ten workers. The load began cold and at its full rate, and the first 45 of its 120 s were not
counted. One worker was killed at 71 s, half a second after the merges opened, and the sequencer at 80 s, both with SIGKILL.

```sh
ledgerline synth shipments --store s3://bench/t --files 3M --columns 12 --dead-rows 0
ledgerline bench drive --shard $I --shards 12 --analyst-shards 1 --worker-shards 10 --start-at $T --history h$I.jsonl \
    --warm-up 45s --duration 75s --writers 1000 --commit-rate 500 --plan-rate 100 --merges 3 --merge-files 100K --merge-tasks 30
```

| class | p50 | p99 | maximum | the last 20 s: p50, p99 |
| --- | --- | --- | --- | --- |
| needle | 49 ms | 347 ms | 580 ms | 38, 134 ms |
| range or prefix | 59 ms | 365 ms | 654 ms | 41, 153 ms |
| minutes | 51 ms | 337 ms | 565 ms | 40, 145 ms |
| day and column | 52 ms | 324 ms | 632 ms | 43, 144 ms |
| older version | 94 ms | 694 ms | 694 ms | |
| commit | 8.0 s | 32 s | 36 s | 5.9, 67 ms |

- **Answers.** All 72,448 were right, and no version was skipped or given twice. The histories share one clock, so they
  also show that no small plan missed a commit acknowledged 2 ms or more before it was due.
- **Outage.** The successor logged its takeover 0.42 s after the kill. No gap between acknowledged commits in the counted
  time passed 0.9 s, and the three longest came with the merges, before the kill. Plans around the kill took 237 ms at most.
- **Merges.** All three committed, after 29 to 30 s. Of that, 15 s is the benchmark's wait before it redoes lost tasks.
- **Peak RSS** was 998, 991 and 978 MiB, which leaves little of the 1,024.
- **The targets for plans (100 ms) and commits (50 ms) were missed**, also in the last 20 s.
- **The limit** was the eight cores, above all while the JVMs compiled and built indexes. The first 45 s took 169 commits
  a second and the next 50 s took 780, so the commits' waits are the cold start's backlog, which lasted until 96 s. The
  store's share of the cores was not measured.
- **Two needless takeovers** came in the first 20 s, when the coordinators were starved of CPU. Some commits got
  `outcome_unknown` because a coordinator waited 10 s for its turn at the log, and were repeated. The cause was not found.

### Plans a second

Commit 1753aa0 and the same table, with no commits. Each coordinator had **one** core; MinIO and the analysts shared four
others. Six analysts for each coordinator asked without pause (`--plan-rate Infinity`), for 10 s after 5 s, once.

| coordinators | plans a second | worst p99 |
| --- | --- | --- |
| 1 | 326 | 147 ms |
| 2 | 521 | 156 ms |
| 4 | 826 | 179 ms |

That is 2.5 times for four, not four times. The runs went from four down to one on the same processes, so the later ones
were better compiled, and the one that was left was the sequencer, which needs no LIST. Whether the shared four cores
were the limit was not measured. All answers were right.

### Earlier rehearsals

MinIO 2025-01-20, two coordinators of 1 GiB and the load generator shared eight cores with other work; the load average of
the 32-core machine was 67 to 111. So these runs show whether answers are right and what is asked of the store. Their
waits do not compare one design with another.

| run | table | load | outcome | peak RSS |
| --- | --- | --- | --- | --- |
| before any change | 10M files, 12 columns, a local disk of 1.2 GiB | the main job | small plans p50 46 to 75 s. The disk was smaller than table and indexes together, and 3.7 GB were fetched for a table of 1.3 GB | 995 MiB resident |
| paths fetched ahead | 3M files, 12 columns, 1.5 GiB | 50 commits and 20 plans a second, a merge of 100,000 | all 3,318 answers right; small plans p50 35 to 40 ms, worst p99 248 ms; commits p50 46 ms, p99 285 ms | 816 MiB |
| the same | the same | 500 commits a second offered | all 15,402 right, but only 140 commits a second | 773 MiB |
| and no probe for a commit, no search for the last root | the same | 500 commits and 20 plans a second | all 26,127 right. The backlog of the cold start was gone after 36 s; then commits p50 9 to 14 ms, plans p50 about 50 ms | 946 MiB |
| and the log read ahead | the same | the same | all 31,320 right; the backlog had not gone after 60 s, at a load average of 111 | 954 MiB |
| the same | 1.5M files, 40 columns | 500 commits a second | about 200 a second, at a load average of 100; not checked | |

The first two rows differ in table and disk as well as in code, so they do not show what fetching ahead gains. The first
does show that a local disk that is too small is a cliff.

### What was changed, and why

**Paths and filters are fetched ahead.** A plan for one identifier returns 600 files from as many pages, and a commit asks
a filter in every run. On a cold coordinator each is a request. Fetching whole runs would be simpler, but statistics are
seven eighths of a run and most columns are never searched. So a coordinator copies only the entries, about 40 bytes a
file. It does the same for a merge's results while the merge is open, since they all become live at once.

**A small commit does not probe the log.** The probe only supplied the columns to parse by, and cost a follower at least
a GET and a LIST in turn. The body is now parsed by the columns that the coordinator knows, and the sequencer refuses it
if their number has changed; it is then parsed again. Trusting a recent probe was the simpler choice, but would silently
drop the statistics of a column added a moment ago elsewhere.

**A checkpoint continues from the last root in memory.** In 3 of the 8 stack samples that found the checkpoint thread
at work, it was listing the floor, listing roots or reading back the root that it had just written.

**Followers read a busy log ahead.** With commits at 10 ms, plans still took 50 ms. A follower's probe had up to a quarter
of a second of slots to read, mostly one after another. Probing without pause would also cure that, but each probe ends
with a LIST, and a plan would wait for the probe in flight before its own. The reader only fills the cache, so it needs no
floor. Both ways were then run twice, at 500 commits and 20 plans a second on two coordinators: commit 1753aa0, and the
same without the reader's thread.

| | p50 of the four classes, averaged | worst p99 |
| --- | --- | --- |
| without | 40 and 38 ms | 165 and 148 ms |
| with | 31 and 31 ms | 166 and 172 ms |

So the guess was mostly wrong: the reader saves a fifth of the median and nothing at p99, and what the rest is was not
found. It was kept for distant stores, and removed when it gained nothing there either (above).

**Idle workers.** Each asked for a compaction once a second, and every follower passed that on. A follower now does so
ten times a second at most. Not measured.

### Requests and bytes

From MinIO's counters and the sizes of its files; two coordinators, 40 columns, 10 files a commit.

| load | commits | PUTs | GETs | LISTs | log | runs | roots |
| --- | --- | --- | --- | --- | --- | --- | --- |
| idle for 20 s | 0 | 0 | 157 | 86 | | | |
| 5 a second, 74 s between readings | 300 | 322 | 1,139 | 324 | 2.1 MB | 1.0 MB | 20 KB in 3 |
| 50 a second, 56 s | 2,000 | 1,657 | 4,178 | 289 | 13.9 MB | 13.6 MB | 166 KB in 20 |
| as many as it took, 159 s | 30,000 | 2,534 | 6,809 | 2,455 | 196 MB | 301 MB | 4.0 MB in 300 |

The last row's runs include compactions of what an earlier restore had added.
