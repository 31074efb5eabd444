# The outside check, and what it found

The simulation shares the product's code and its picture of a fault. A second opinion has to come from something that
knows only the manual, and that meets real sockets, disks and clocks. The module `check` is that
([verification/check/README.md](../verification/check/README.md)). Its author did not read the product's source.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How to order a history | search for a linearization; use the versions in the replies | Versions. Every reply names one, so judging is a replay and a look-up. Each entry has a unique size, which traces a version to its request |
| Where the true log comes from | read it at the end; trust acknowledgements; follow `changes` | With a 30 s retention it is gone at the end, and acknowledgements miss merges and lost replies. So followers copy it, and acknowledgements are held against it |
| What to keep of a plan | every file; a count and a sum of hashes | The sum. Statistics are a function of the size, and are compared on arrival. A wrong plan is caught, but the report cannot name the wrong file |
| How a client moves on | time out and retry; ask the next one and leave the first request open | The second, after 1 s. It also makes repeats race with their originals |

Two guesses were wrong. The first was that followers could keep up. On S3 they could not (finding 4), and the first
run there could be judged only up to version 327 of 21,040. A further follower now reads just the versions that no
acknowledgement explains. The second was that the judge needed no cache: it traced a version again for each vacuumed
file, which took minutes on a long run.

## Setup

Six virtual machines with a 3 ms round trip: three coordinators (4 cores, `--memory 256MiB`, `--spill-cap 128MiB`, tokens),
MinIO 2025-01-20 (4 cores), the clients (8 cores), and one for a directory store on ext4 with three coordinators on it.
The load was the default: 300 writers, 100 commits and 50 plans a second, 100,000 files at the start, retention 30 s.
A power cut kills the processes and drops unsynced writes. Traffic was tunnelled, so it was slower than on a real network,
and processors may differ between nodes by a factor of two. Each run was made once.

On S3 the check writes no data files, so vacuum was judged there by the paths that it listed. Memory and disk on these
machines came from `/metrics`; samples of `VmHWM` and `du` agreed with it.

## Runs

| Build | Store | Faults | Requests | Versions | Longest wait | Peak MiB | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0916017 | MinIO | 18 partitions, 3 power cuts, delay twice, loss | 52,099 | 21,040 | 5.5 s | 261 | memory, `verify`, outage; the log could not be judged |
| 0916017 | directory | 6 power cuts | 40,126 | 13,973 | 1.3 s\* | 186 | `verify` |
| 0916017 | MinIO | clocks at +10 and -10 minutes (retention 1 h), 3 pauses, 3 power cuts | 21,116 | 9,049 | 2.0 s | 257 | memory |
| 0916017 | MinIO | 4 power cuts of the store | 20,088 | 8,274 | 0.5 s\* | | stale reads, lost merges, `corrupt`: the store lost objects |
| a3400ff | MinIO | as in the first run, and a node destroyed and replaced | 73,794 | 27,219 | 5.3 s | 239 | outage |
| a3400ff | MinIO, `chattr +D` | 6 power cuts of the store (coordinators on the clients' machine) | 29,690 | 11,978 | 1.1 s\* | 238 | none |
| a3400ff | directory | 4 power cuts | 20,445 | 6,445 | 1.3 s\* | 178 | none |
| a3400ff | MinIO | clocks at +10 and -10 s, 3 pauses | 15,743 | 6,307 | 1.8 s | 237 | vacuum, early by the skew |
| a3400ff | directory, on one busy machine, 300,000 files | 88 kills, wipes, pauses and SIGTERMs | 105,494 | 38,456 | 2.0 s | 230 | none |

\* Counted from when the store, or the first coordinator, answered again.

The longest wait for each fault on a3400ff follows. A partition lasted 5 s and hit each coordinator in turn, so it met
the sequencer only some of the time.

| Fault | Longest wait, s |
| --- | --- |
| cut off from everything | 1.8 |
| cut off from the store | 1.8 |
| cut off from the other coordinators | 2.0 |
| the store's packets to it are lost | 1.8 |
| its packets to the store are lost | **5.3** |
| its packets to coordinators and clients are lost | **4.4** |
| power cut | 1.1 |
| destroyed and replaced | 1.8 |
| the store delays by 20 to 40 ms | 0.7 |
| all coordinators lose 2%, duplicate 1% and reorder 5% | 1.0 |
| all coordinators delay by 40 to 60 ms | **3.7** |

## Findings

Kills, pauses and wipes on one machine found nothing. All of these came from the runs on separate machines.

1. **Memory.** On S3, all three coordinators crept past 256 MiB within three minutes, to 257, 258 and 261. After d6c4c43
   the peak was 239. It still rose slowly, and no S3 process here lived longer than five minutes under load.
2. **`verify` cried wolf.** Seven of 18 calls reported a missing run and advised a restore, because they raced with
   cleanup. After d6c4c43, none did.
3. **A sequencer whose replies were lost was never replaced.** Requests still reached it, so the log never stood still.
   Commits waited until the network was mended. d6c4c43 lets a coordinator depose it while the log moves.
4. **`changes` on S3 gave 20 to 25 versions a second**, less than the main job commits. After d6c4c43, followers read all 27,219.
5. **MinIO loses confirmed objects in a power cut.** It does not sync the folder after its rename. Slot 3541 was absent
   from its disk while 3540 and 3542 were there. A coordinator that reached such a hole took it for the end of the log and
   served old versions, and reads across it gave `corrupt`. With `chattr +D` on MinIO's folder, six cuts lost nothing.
   Ledgerline cannot make up for such a store, so [docs/stores.md](../docs/stores.md) says how to set it up.
6. **Retention depends on clocks**, although the manual said that no promise did. With clocks 20 s apart, vacuum listed 4,239
   files before their 30 s were over, and none more than 20 s early. The manual now names this exception. The check
   has no allowance for skew.
7. **Three waits were still over 3 s on a3400ff.** Nothing was lost in them.
   - One time in the five that a sequencer lost the store, nobody took over until the network was mended. Its log shows a
     listing that timed out, and none of the usual complaint about writes, so it may have been stuck in a read.
   - The fix for finding 3 cut both ways. A coordinator whose own packets were lost deposed the healthy sequencer,
     three times in three, and the other two would not depose a successor that they had never heard from.
   - With 40 to 60 ms added to every coordinator, commits queued for 1 to 6 s. There was no takeover.

## The network run again, on 54bd4f7

The fixes for finding 7 were then tried on separate machines, with the load, the 25 faults and the timetable of the
a3400ff run. The five machines were new ones of the same sizes, with a 2 ms round trip. Each run was made once.

Taking the coordinators in turn, that timetable never muted the sequencer or cut it off from the other coordinators.
So a second run, on a new table and the same processes, gave each coordinator both faults twice in a row.

| Faults | Requests | Versions | Longest wait | Peak MiB | Broken |
| --- | --- | --- | --- | --- | --- |
| the same 25, in 370 s | 70,062 | 29,040 | 2.3 s | 238 | none of 19 |
| 12 partitions, in 140 s | 28,916 | 11,623 | 1.8 s | 240 | none of 19 |

The longest waits follow, in seconds. In brackets is how many of the faults met the sequencer, going by the logs.

| Fault | a3400ff | 54bd4f7 | Second run |
| --- | --- | --- | --- |
| cut off from everything | 1.8 | 1.8 (3 of 3) | |
| cut off from the store | 1.8 | 1.7 (2 of 3) | |
| cut off from the other coordinators | 2.0 | 1.1 (0 of 3) | 1.8 (4 of 6) |
| the store's packets to it are lost | 1.8 | 1.9 (1 of 3) | |
| its packets to the store are lost | **5.3** | 1.7 (2 of 3) | |
| its packets to coordinators and clients are lost | **4.4** | 1.1 (0 of 3) | 1.7 (3 of 6) |
| power cut | 1.1 | 1.1 (1 of 3) | |
| destroyed and replaced | 1.8 | 1.8 (1 of 1) | |
| the store delays by 20 to 40 ms | 0.7 | 1.0 | |
| all coordinators lose 2%, duplicate 1% and reorder 5% | 1.0 | 0.7 | |
| all coordinators delay by 40 to 60 ms | **3.7** | 2.3 | |

- No mute follower deposed the sequencer while it was mute, in six tries. Before, it did so three times in three.
- A sequencer that lost the store was replaced five times in five. The old failure came once in five, so these runs
  alone are weak evidence that it is gone.
- The wait under delay is one sample on other machines, so the gain may be theirs.
- A follower that was mute or cut off from the others still deposes a healthy sequencer once the network is mended:
  10 times in 11, from 0.2 to 3.0 s afterwards. That costs a needless takeover, and broke no promise.
- No fault began during a takeover, so these runs do not cover a coordinator that goes mute just as it takes over.

## A recheck on one machine

A second checker, which did not read the product's source either, aimed the faults of findings 3 and 7 at the coordinator
that `GET T` named as sequencer, or at a follower. **These were network namespaces on one machine**, with no added delay:
three coordinators (256 MiB, tokens), MinIO and the clients on one bridge, sharing eight cores and a disk. nftables
dropped packets at their receiver for 5 s, with about 3 s between faults. The load and the judge were unchanged.
Every run that was made is listed.

| Run | Build | Faults | Requests | Versions | Longest wait | Peak MiB | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 55700fd | 32 partitions, with other builds on the same cores (load average 60 to 150) | 52,189 | 16,552 | **7.4 s** | 242 | outage: 31 of 3,412 waits |
| 2 | 55700fd | 31 partitions, the same seed, with the cores mostly free | 55,215 | 21,749 | 1.8 s | 243 | none |
| 3 | 55700fd | 9 mute followers for about 7 s, each with a 0.4 s pause of the store | 23,668 | 8,063 | **14.9 s** | 236 | outage: 6 of 2,980 waits |
| 4 | db2459f | 30 partitions | 55,296 | 21,865 | 1.8 s | 244 | none |
| 5 | db2459f | `check/run` (directory store, loopback): 27 kills, wipes, pauses and SIGTERMs | 31,867 | 11,601 | 2.3 s | 207 | none |

The longest waits follow, in seconds. Each fault came five or six times in each run.

| Fault | Run 1 | Run 2 | Run 4 |
| --- | --- | --- | --- |
| the sequencer is cut off from the store | **3.8** | 1.7 | 1.6 |
| its packets to the store are lost | **4.6** | 1.7 | 1.6 |
| the store's packets to it are lost | **3.4** | 1.7 | 1.8 |
| a follower is mute | **3.4** | 1.1 | 1.1 |
| the sequencer is mute | **7.4** | 1.8 | 1.5 |
| the sequencer is cut off from everything | **7.2** | 1.6 | 1.8 |

- A sequencer that lost the store was replaced within 1.8 s, 47 times in 47.
- The 3 s do not hold on starved processors. In run 1 the longest waits began before their fault, so they include a backlog.
- A follower that had been mute deposed the healthy sequencer just after the mending, 9 times in 16. Once, in run 1, it did
  so while still mute. The likely reason is that the log stood still for 250 ms, which needs no third coordinator's word.
  Run 3 tried to force that with a pause of the store, and did not.
- Run 3 broke the limit twice. For 14.9 s all three coordinators found the store stalled, long after the pause had ended.
  The shared disk is a guess; the cause was not established. As that ended, a coordinator's fence landed 0.3 s after it
  had been muted, and the others took 3.8 s to depose it, for a wait of 4.0 s. That case is still open, and the promises
  now name it.

### Two tests that had been changed

- **The simulation's helper for stored commits (b06e080) is as strict as before.** No check changed. With the old helper
  put back, seed 3250 fails while the helper reads its own run back, before the commit is called.
- **`SlowClientsTest` (c71cdf6) had become weaker.** Its flood moved from `/commits` to `/files` with the same assertions,
  but then nothing bounded the buffers of stalled mid-sized commits, or showed small work going on beside them.
  `aFloodOfStalledCommitsNeverPassesTheBudget` asserts both again, and passes.

## Real rows, large tables and partitions in one command

Held against the brief and the manual, the check had these gaps.

| Gap | Closed by |
| --- | --- |
| Optimize was imitated, and data files were empty | a second table, worked through `append`, `merge`, `delete`, `optimize`, `vacuum` and `query` |
| One whole-number column, JSON only | five column types, `IN`, `AND` and `OR`; Arrow, splits and `explain` |
| No sign that indexes, spills or large compactions were in play | counts in the report; tables of two million files; workers |
| S3 and partitions needed other machines | `--minio` and `--partitions` |
| Coordinators came back with their own disk or none; workers and commands were never harmed | old copies of the disk; kills and pauses of both |

The additions were written from the manual. The product's source was read afterwards, to plant faults, to explain findings
and to review the removal of orphans. The backdating of writers' notes came after that review.

| Question | Options | Choice |
| --- | --- | --- |
| What a killed row command did | give each writer its own keys and allow either outcome; name every attempt with `--author` and read the log | The author. Every query then has one right answer, and editors can share keys |
| How to see an early deletion | query old versions; look for each committed file ten times a second | Both. A query takes a second and meets the last moments of a version only by luck |
| How to cut one process off on loopback | a TCP relay; a namespace for each; one namespace, with connections marked by group id | The last. A relay cannot tell which peer is calling |

### Planted faults

Each was put into a private copy of 1452939, and run for 45 s. One fault of the first five was paired with one of the rest,
where they break different promises.

| Fault | Caught as |
| --- | --- |
| an index drops a row from one leaf in 1,000 | 46 wrong plans of 3,519 |
| a sort forgets its last spill | a version that is not whole |
| Arrow replies keep the first partition value | 383 malformed replies |
| each split starts one path late | 9 wrong plans, and 394 merges whose tasks do not add up |
| a worker's compaction drops the wrong rows | **missed at first**; see below |
| optimize loses one row | 10 wrong queries of 16 |
| optimize leaves one input live | 9 wrong queries of 13 |
| append ignores its epoch | a batch in two versions |
| the sweep after a merge deletes committed files | 8 live files gone |
| removals expire a tenth early | 75 Parquet files and 5,861 entries deleted early |

The compaction's fault went unseen on a million files, although workers did ten compactions. A second run with tracing
showed why: the sequencer was usually replaced before it could adopt a result, and the fault was caught only in the final
read. So large tables now get a rest every third round, and the run ends with a full checkpoint. With that, on two million
files, 1,321 of 2,486 reads were wrong.

A second wrong guess was that the check's own heap needed no bound. On two million files it reached 13 GB and the kernel
ended it. A third was that no coordinator would die unasked: one did, and the run went unjudged. That is now a broken promise.

### Findings

No run lost, doubled or misread a commit, a row or a file.

1. **Opening a merge ignored its key.** Two requests with one key gave two merges. In one run workers kept leasing a merge
   that no command drove, probably such a twin, and an open merge holds back vacuum and optimize. Fixed in 0479f64, and now checked.
2. **`--workers-only` waited for ever** on a task that could not succeed. Seen under a planted fault. Fixed in f094edc.
3. **A paused command on S3 died as "a defect"**: the SDK reports a timeout in its connection pool as a cancellation. Fixed in 86ee99b.
4. **Faster JVM flags broke the 256 MiB.** With the optimizing compiler, a coordinator reached 258 MiB, and on two million
   files one ran out of heap. With that undone and the parallel collector kept, S3 still reached 260 MiB.
5. **Needless takeovers became rare.** A follower that had been cut off deposed the healthy sequencer 2 times in 4 before
   f967f61. After it, 0 in 16, and 2 in 49 on starved cores.
6. **On two million files, plans can wait over 3 s**, while indexes are built after a wipe or a full checkpoint.

### Runs

Each run was made once, on one shared machine with no added delay. "Own cores" means eight for the cluster, the store and
the clients together. On shared cores, waits say little. Runs with planted faults are left out.

| Build | Store, files, MiB | Cores | Faults | Requests | Longest wait, s | Peak MiB | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before 737ae5c | directory, 100,000, 256 | shared | 15 | 22,513 | 2.0 | 239 | none |
| before 737ae5c | MinIO, 100,000, 256 | shared | 15 | 24,708 | 2.1 | 242 | none |
| before 737ae5c | directory, 2M, 256 | shared | 18 | 26,359 | **10.6** | 240 | outage |
| before 737ae5c | MinIO, 100,000, 256 | own | 33 | 46,664 | 2.4 | 246 | none |
| before 737ae5c | directory, 2M, 1,024 | own | | | | | not judged: the check ran out of memory |
| bdab9bf | directory, 2M, 1,024 | own | 14 | 34,595 | **3.8** | 914 | outage: one plan, after all three were wiped |
| bdab9bf | MinIO, 100,000, 256; partitions only | own | 26 | 39,311 | 1.8 | 249 | none |
| 27d7303 | the same, for 480 s | shared | 69 | 97,175 | **14.9** | 251 | finding 3; outage, while the machine ran out of memory |
| 4bd1744 | directory, 2M, 256 | shared | | | | | not judged: a coordinator ran out of heap |
| just before 7d91a6b | directory, 100,000, 256 | shared | 13 | 22,550 | **3.6** | **258** | memory, outage |
| a287327 | MinIO, 100,000, 256 | own | 29 | 44,379 | 2.8 | **260** | memory |
| a287327 | directory, 2M, 256 | own | 15 | 34,595 | **8.2** | 247 | outage: 13 of 2,224 waits |
| 476dd16 | MinIO, 100,000, 256 | own | 29 | 43,548 | 2.1 | 248 | none |
| 476dd16 | directory, 100,000, 256 | own | 23 | 35,399 | 1.7 | 244 | "never backwards", twice; see below |
| 476dd16 | directory, 2M, 1,024 | own | 12 | 32,806 | **6.5** | 908 | outage: 4 plans of 3,338 waits, all in the last 15 s, around the wipe of all three |
| 476dd16, a client change and the rule below | directory, 100,000, 256 | own | 23 | 38,628 | 1.6 | 245 | none |

From a287327 on, the stores were on tmpfs. On 476dd16 S3 has the serial collector again, which ends finding 4.
Seeds 1 to 10,000 of the simulation pass on 2188e23 and on 476dd16. Two million files at 256 MiB were not run again.

**One rule was wrong, and was replaced.** Two openings of merges answered with versions about 300 behind, just after a
takeover. The rule dated from before openings had keys: a repeat now answers with the merge that its first attempt
planned. That run's history had been deleted, so the cause of those two is inferred. The same seed was run again with keys
in the record. It gave one such reply, a repeat 4.0 s after a first attempt that named the same version. An opening is
now held against what was known before its first attempt, and a test shows that a stale first attempt is still caught.

## The changes for scale

Since 66d9283, followers take the sequencer's word for the end of the log, the sequencer takes theirs for a commit's
paths, and S3 paths outlive a restart. Each puts trust where the check had not looked. The source of those changes was
read first, so these additions are not blind.

| Gap | Closed by |
| --- | --- |
| With one victim at a time, a follower learns of a takeover almost at once, so a deposed sequencer has nobody to mislead | two coordinators paused, or cut off from the store, together |
| Clients that wait for a silent coordinator send it few new reads | a read every 50 ms to each, without waiting |
| Local directories came back old or empty, but never wrong | damage to every file in one |
| All processes were of one release | `--upgrade-from` |

### Planted faults

| Fault | In the check, on MinIO | In the simulation's 100 seeds |
| --- | --- | --- |
| a follower's findings leave out the paths that a commit adds | 9,555 wrong reads of 16,217 | seed 1 |
| the sequencer answers from memory when its proof fails | **missed** | seed 22 |
| the sequencer always answers from memory | 2 stale reads of 38,627 | not tried |

The run that missed the second ended before it had paused two coordinators, and a follower had mostly stopped waiting by the
time that the proof failed. Even the third showed only twice. So for this promise the simulation and `FeedRacesTest` are
the stronger evidence, and a run with `--partitions` needs 150 s.

The run with the third also gave one `corrupt`, for a slot that was probably the floor. A coordinator tells cleanup from
damage by looking at the log's end again, so a stale end explains it. That history was not kept, and the cause is inferred.

### Findings

No run without a planted fault gave a wrong or stale answer, or lost or doubled a commit.

1. **An upgraded follower refused every commit while the sequencer was of 66d9283**, which cannot decode findings. Clients
   got `busy` and moved on, and waited 3.7 s when that sequencer was stopped. Fixed in 69b2d75.
2. **A command on S3 died as "a defect"** when a deadline passed while it was connecting. Fixed in 1110f61.
3. **`AdmissionTest` had become weaker.** It no longer used the product's buffer size, or covered all connections.

One suspicion was wrong: that a slow reader of an older version would hold the memory for replays, and so block all others.
The reply is streamed after that memory is given back. Beside such a reader, another older read took 0.03 s.

## A review of the shortcuts in validation

The shortcuts since 66d9283 were read against the promises. Each finding has a test that failed before its fix. All four need a rare
coincidence, and none was seen in a run.

| Finding | Effect | Fix |
| --- | --- | --- |
| A follower looked up a merge's result that a directory store then lost, and the sequencer used those findings for its replacement | the wrong files died | findings name the change's runs |
| A table was dropped and created again during a checkpoint with no inline runs. Also in 66d9283 | the new table lost its keys, and a repeated commit was applied twice | a fold is adopted only by its own table |
| Through the library, one inline change was committed again after its fold | a merge missed that a planned file had been removed | no inline run counts as intact |
| `Lineage` followed a run's ancestors without limit | a stack overflow in large commits; the test has 20,000 generations | eight generations at most |

Sixteen faults were planted in lineage, the range skip, the early exit, findings, dead rows, the conflict check, joint checkpoints and the probe.
The unit tests caught fourteen at once, and now catch all. One had been caught only by the simulation: dead rows ignored in a planned run.
The other showed that **`DeadRowsTest` could not fail the build**. Its message was so long that Surefire's listener threw, counted no test and reported success.

### The tests that had changed

| Test | Outcome |
| --- | --- |
| `RemoteProbeTest` | It had lost the case of an absent slot before a present one. That is back |
| the simulation | Its checks are unchanged, but fewer seeds probe a directory. A probe that skips the sync fails at seed 1, as before. One that skips the floor fails at seed 54, where it was 10 |
| `LoadGeneratorTest` | As strict as before |
| `bench report` | Commits that gave up still fail a run. A shard without a clock reading can only make the check of real time stricter, and a failed reading gives the old 1 s. But it passed the histories below, and now fails them |

| History that passed | Since |
| --- | --- |
| a wrong or stale answer in a run that was continued | chained runs |
| commits lost between two runs, if the second only planned | chained runs |
| a shard that stopped on an exception, shard 0 killed, or no request at all | histories are written from the start |
| the loss of other shards' last commits, which the final read no longer covered | that read goes by time |
| a last commit applied twice; one commit with two versions; a wrong task that was redone | always |

Reports from before this review were made without these rules.

## Paced previews and shared bitmaps

Each run was made once, with the store on tmpfs, on ten cores that other work shared in part. No judged run gave a wrong or stale
answer, or lost or doubled a commit. Seeds 700,001 to 701,200 of the simulation pass on 3e25de2, and the next 1,000 on 96e8119.

| Build | Store, files, MiB | Faults | Requests | Longest wait, s | Peak MiB | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 3e25de2 | MinIO, 500,000, 256 | upgrade from 66d9283 | 52,701 | 2.0 | **260** | memory |
| 3e25de2 | MinIO, 1M, 256; beside two other runs | 17 | 79,614 | **54.6** | **259** | memory, outage. Commits and reads were not judged: an acknowledged merge expired before a follower could read it |
| 96e8119 and d40836b | directory, 1M, 256 | 21 | 48,468 | **4.6** | **257** | memory; outage, 8 of 3,692 waits |
| the same | MinIO, 1M, 1,024; `--no-merges` | 19 | 65,384 | **18.0** | 928 | outage: 7 of 4,192, the longest after all three were wiped |
| 18b1e25, smaller stacks | MinIO, 500,000, 256 | upgrade from 66d9283 | 58,121 | 2.2 | 251 | none |
| c54cae1 without d40836b | directory, 1M, 256; seven cores | 19 | 51,348 | **4.6** | 249 | outage: 3 of 3,818 |
| c54cae1 | MinIO, 100,000, 256; five cores, half the rate | 23 | 39,178 | **6.4** | 244 | outage: 5 of 3,952, all around the wipe of all three |

Two more did not start, for want of `nft`. Two trials for finding 1 were stopped unjudged, and two runs were stopped at once for a newer build.

1. **A coordinator of 256 MiB passed it after about three minutes.** Stacks (22 MiB for 224 threads), compiled code and class data
   keep growing. A heap 11 MiB smaller left the sequencer with 77 of 78 MiB in use after full collections, and was dropped.
   c54cae1 has the JVM touch 40 KB less of each stack, on x86 only. The margin is 5 MiB, and no process here lived longer than about five minutes.
2. **`AttemptsTest` had lost its one case**, a cancellation before the deadline, which had come to escape untranslated. Restored and fixed in d40836b.
3. **`AdmissionTest` left out the wide buffers of uploads.** It counts them now, and passes.
4. **The mergers kept followers from resting**: in a traced run, 15 of 96 steps of previews rested. Hence `--no-merges`.
   That run also had 77 loads of bitmaps, 44 threads that joined one, and no failed load, so only `CacheTest` shows a shared failure.

Reading d8d3787 and 9ed23d5 found no deadlock, lost wake-up, unbounded memory or stale answer. Two costs remain. A follower that
dies during a preview holds that lane for 10 µs a row, and idle bitmaps keep up to half of the cache until the next is loaded.

To tell the product from its shared cores, three more runs were made on f932711 with new seeds (81001 to 81003), each on ten cores of an otherwise idle machine. With 100,000 files and partitions, on a directory and on MinIO,
no wait passed 2.1 s, and the wipe of all three cost 1.6 s. With 2M files, 12 of 3,340 waits passed 3 s, up to 5.9; 476dd16 had four such, up to 6.5. The five that the report lists are plans, and the local disk was at its cap.
So the longer waits of commits probably came from the shared cores. Those of plans on the larger table remain, and were not traced. [Checking](../verification/check/README.md#results) has the table.

## A merge that outlives its version

The short run in the test suite failed once on a slow machine: `optimize` exited with `version_expired` for a version that was not its own. It learnt which files an open merge had planned
by planning that merge's condition again, at that merge's version. An open merge keeps its tasks readable, but not its version, and a killed command had left one open for longer than the 20 s of retention.
The test was right, and a test with no timing in it gave the same error. `optimize` now reads the merge's tasks.

That failure had never shown on a faster machine, so the check was run 86 more times with new seeds, on 2 to 12 mostly shared cores, 53 of them with the test's settings.
None broke a promise other than the 3 s, which 47 broke, with up to 35.7 s. Reading the code for the same mistake, and stopping coordinators under load, found more than those runs did.

| Finding | Fix |
| --- | --- |
| Workers described the table at the merge's version, and so failed every task of such a merge | they take the newest definition once that version is gone. Their notes keep the merge's version, or the sweep could miss its commit and delete live files |
| The sweep stopped at a merge whose commit had expired | that merge's data files stay, as for a forgotten one |
| `append --epoch` reads its version back, and a failure there passed for "nothing was written" | `outcome_unknown` |
| A stopping coordinator answered 400 to a request whose headers it had cut short, in 2 of 110 stops | no answer; 0 of 46 stops |
| The judge excused any failure of a command whose version may have expired, which hid the first of these | only the expired version, or a file that vacuum was free to delete |
| The judge excused any long command whose error had the word "merge" | only the four messages of an abandoned merge |

Two things were seen once and left. A delayed copy of a merge's opening seems to have opened it again after it had ended, and such a merge holds `optimize` and `vacuum` back until it expires.
And an `append` whose note had been backdated failed with a message about `_staging/`, having written nothing.

On d28654a, five more runs gave no wrong answer; [the table below](#the-five-runs-of-d28654a-and-one-at-two-million-files) lists them. Three broke the 3 s, with 4.2 s. So did f932711, with 3.7 s, given the options and seed of the one on MinIO.

## The long waits at two million files

These had three causes. [Retired runs' indexes](local-disk.md#indexes-of-retired-runs) kept live ones off the disk, and repeated full checkpoints were each carried out. Both are fixed.
The third remains: [a new JVM is slow](cold-start.md#the-compilers) for half a minute under load, and the check restarts one every few seconds.

| Cores | Seed | Before: waits over 3 s, longest | After |
| --- | --- | --- | --- |
| ten for everything, on a saturated machine | 81003 | 25 of 1,592; 25.6 s | 29 of 2,454; 17.3 s |
| the same | 82001 | 45 of 1,374; 25.6 s | 41 of 1,834; **49.6 s** |
| four for each coordinator, and ten for the rest | 82011 | 31 of 1,302; 16.0 s | 14 of 2,000; 13.1 s |

"Before" is 28ebbf2, and "after" is 9e10baf, 930bc81 and d28654a in turn. Half of the third "before" ran with a profiler. The probes got through a third to a half more requests after the fixes,
but **the longest wait did not clearly improve**, and f932711 had 5.9 s on a machine that was otherwise idle. Two shorter runs with the fixes had 15 and 14 long waits, and two more were stopped unjudged.
None of the eight that were judged broke another promise.

The guess had been that plans waited for first indexes. In a profile of the half minute after all three were wiped, building indexes had 17% of the samples, the compilers 15%, and decoding
statistics for plans that ask for them 26%. A few thousand scattered files touch every block of a table this small.

## The five runs of d28654a, and one at two million files

These are single runs of commit d28654a. The cluster, the store (on tmpfs) and the clients shared ten
cores, on a machine whose other cores were partly busy. In the last row, each coordinator had four more of its own. In the first two rows, a simulation took one of the ten.
500 new seeds of the [simulation](../docs/testing.md#faults) passed on d28654a.

| `check/run local` with | Faults | Requests | Longest wait | Peak memory | Promises kept |
| --- | --- | --- | --- | --- | --- |
| `--seconds 150 --partitions` | 27 | 53,942 | 2.1 s | 250 of 256 MiB | all 22 |
| `--seconds 170 --partitions --minio …` | 23 | 51,789 | **4.2 s** | 247 of 256 MiB | all but the 3 s: 5 of 3,340 waits were longer, all for commits |
| `--minio … --upgrade-from` release 66d9283 | 3 | 41,615 | 1.6 s | 246 of 256 MiB | all 22 |
| `--seconds 150 --partitions --files 500000 --spill-cap-mib 256`, sliced | 23 | 52,804 | **4.2 s** | 250 of 256 MiB | all but the 3 s: 2 of 4,734 |
| `--seconds 170 --partitions --minio … --files 300000 --spill-cap-mib 256`, sliced | 21 | 51,871 | **4.2 s** | 250 of 256 MiB | all but the 3 s: 4 of 3,294 |
| `--files 2000000 --memory-mib 1024 --spill-cap-mib 512` | 12 | 37,940 | **13.1 s** | 944 of 1,024 MiB | all but the 3 s: 14 of 2,000, mostly plans while two coordinators had just restarted |

"Sliced" is a build in which `Cache.costlyShareBytes` returns 0, so that bitmaps of dead rows are read in slices however small they are.

Below 2M files, the long waits came after the wipe of all three, or around an isolation. This load keeps ten cores fully busy, so the
backlog of a fault drains slowly: in the second row it reached 1,000 requests.
With 2M files and everything on ten slow cores, waits have reached 50 s. No run gave a wrong answer
([journal](#the-long-waits-at-two-million-files)). The margin in 256 MiB is small, and has been seen only over five minutes.

## The runs of 16aa80a

The run on a directory kept every promise, with 255.0 of 256 MiB. The run on MinIO gave no wrong answer, but its
coordinators peaked at 260, 262 and 264 MiB, and 13 commits waited more than 3 s.

| Waits | Longest | What the logs show |
| --- | --- | --- |
| 3, with a deaf sequencer | 3.8 s | It still had the store, and began a new term after 1.3 s. Its successor came at 3.8 s, from the same version. The slowest commit spent 2.8 s in `forward` |
| 3, with another | 4.0 s | The takeover came after 2.3 s, and the rest was backlog |
| 3, with a mute sequencer | 6.2 s | The successor took over after 2.1 s, when it was 4 s old, and began two more terms within 5 s. The third coordinator was still working off two earlier faults |
| 4, which began 1 to 3 s after a fault had ended | 4.0 s | The slowest requests of those seconds were in `queue`, `forward`, `turn` and `processor` |

A shorter run with native memory tracking showed where the memory goes. At the peak there were 316 to 325 threads, where
the launcher allows for some 200, and half of them were making calls to the store. Beside 91 MiB of heap there were 40
of class archives, 31 of compiled code, 22 of stacks, 20 of classes and 13 of direct buffers. That run was not judged:
a worker ended without a message, and the cause was not found.

Each full run below has the options and the seed of the one on MinIO.

| Tried | Result |
| --- | --- |
| 76 MiB of heap in place of 91 | The first guess, and wrong. Waits reached 17 s, and all three coordinators ran out of heap within three minutes |
| class archives that are not relocated, or only the JDK's archive | the same resident size, and 5 MiB more, in a coordinator that had served 30 commits |
| 48 calls to the store at once in place of 128 | 258 to 261 MiB. 3 of 3,496 waits were over 3 s, the longest 4.4 s |
| that, with 22 MiB for compiled code and shallower inlining | 252 to 257 MiB, and the JVM warned that the code cache was full. 1 of 3,942 waits was over 3 s, at 3.7 s |
| 48 calls, and the block cache's helper threads cut from 96 to 36 (`48c9074`, kept) | 255 MiB, and no wait over 3 s. Another seed had 259 MiB in one coordinator and 3 such waits, so the limit is still not held |
