# Failover passes 3 s on coordinators that are short of processor time

Open. Listed as 23 among the earlier caveats. Breaks F1.

**Found by** the check on MinIO with partitions, whose coordinators have 256 MiB.

**How it shows** At `b756fba3`, on ten cores of a machine whose other 22 were overloaded, the check failed three times of three. Two runs had 7 and 11 of some 2,600 waits over 3 s, the longest with 5.5 and 5.8 s.
The third shared its cores with a build, and had 33 of up to 10.3 s. Every other promise was kept. [Those runs](#release-050) used up their cores, and say nothing of quiet ones.
[On sixteen quiet cores](../checks-of-0.5.0.md#runs-of-the-check), two of four runs passed. The others had waits of 3.3 and 4.8 s, only after all coordinators were killed and wiped. At a load average of over 200, that fault cost `PromisesOnS3Test` 35 s, and it failed.

**Cause** The sections below give those that were removed. These remain:

- **Cold processes.** After all were killed, the next term begins in 1 to 2 s, and the first commits land 2 to 3 s later. Meanwhile each waiting commit arrives about three times.
  The new sequencer spends over a third of its processor time in the interpreter, and a slot takes half a second. One that takes over just after its restart fares much the same.
- **The collector** pauses a busy coordinator for 15 to 45% of the time. It has 45 to 60 MiB live, where the old generation has 68. In a heap dump nothing held more than 3.2.
- **A queue can keep the heap full.** Once, after a pause, a coordinator had 66 to 74 MiB live for 35 s, and was paused for 55 to 95% of that time. It had 300 to 700 of the first table's requests open. That those held the memory is inferred.
- **A hundred tables** take 27 calls to the store each, which is 14 s at 5 ms a call on one core.

**Fix** None for these.

**Test** `SuccessionTest.soDoesOneThatInheritsAHundredTables` is expected to fail. It counts calls, and uses no real time. Only the check shows the other causes.

## The first six causes

**How it showed** Three coordinators of 256 MiB, MinIO and the clients shared ten cores, while the machine's other 22 were
overloaded. Single waits reached 19 s.

**Cause** Five causes were removed: the [backlog](backlog-after-takeover.md) after a takeover, [vacuum's dates](vacuum-dates-starved-the-log.md),
[needless fetches](returning-coordinator-read-too-much.md), [needless terms](healthy-sequencer-deposed.md) and the end of a
[full checkpoint](full-checkpoint-held-up-commits.md). So was a sixth, which sampled stacks showed at the fault where seed 91002 had failed.

A coordinator that was behind fetched every slot that it had missed, and a takeover did so beside a probe. Both took over 9 s, of which 5 s were an isolation, and
their calls held the connections that the probes of other tables waited for. The next reading was then 350 slots behind, and the one after it fetched
those again. Now a reading that is 32 slots or more behind goes on from the newest root, a feed leaves such a gap to a probe, and
[probes are sure of a share of the connections](slow-store-starves-plans.md). The 20 s of the earlier run did not recur in full, so they may have had more causes.

`SuccessionTest.aBusyCoordinatorThatHasBeenAwayTakesOverWithinThreeSeconds` and `CatchUpTest` guard that. Calls that were sent during an isolation still keep their connections until they time out, up to 3 s after it has ended.

**Runs on a busy machine** All are `check/run local --partitions --minio … --seconds 170` on ten cores, with a load average of up to 190 on the
machine's 32. None kept the 3 s. Those that ran to their end broke no other promise.

| Code | Seed | Waits over 3 s | Longest |
| --- | --- | --- | --- |
| before these fixes | 70107 | not judged: stopped in its closing vacuum | 19.1 s |
| with the backlog and vacuum fixed | 70107 | not judged: stopped for a heap dump | 5.9 s |
| with all but the full checkpoint and the [cut-off successor](fault-during-takeover.md) | 70107 | 17 of 2,432, none in the first 135 s | 17.2 s |
| with all | 70107 | 29 of 1,828 | 9.0 s |
| with all | 91002 | 13 of 2,266 | 5.8 s |
| with all | 91077 | 21 of 2,524 | 10.6 s |

Six more runs of 70107 carried a stack sampler. One was stopped early, and the others had such waits too. The one of them that ran to its end also passed the limit
on memory. The long waits of the last three runs were not traced. In one, the backlog of two returning followers seems to have
stalled the sequencer, and in another a slot's write took 3.2 s.

**Runs around the sixth fix** These had a load average of 30 to 90.

| Code | Seed | Waits over 3 s | Longest |
| --- | --- | --- | --- |
| before, with a stack sampler | 91002 | 12 of 2,802 | 6.4 s |
| after | 91002 | 1 of 5,142 | 3.4 s |
| after | 70107 | 1 of 5,084 | 3.2 s |
| after | 91077 | none of 5,436 | 2.4 s |

Both long waits after the fix followed the kill of all coordinators. Those three runs broke no other promise, and logged no "catching up".
During the first, the machine's clock stepped forward twice, by about 10 and 7 s. The check keeps monotonic time, so it also reported a version that expired late and 23
files that went early, which those steps would explain. One vacuum in it ended with `conflict`, which the check counts as a defect.

A frozen sequencer of 100 tables on MinIO, each written once a second, was replaced in 2.7 s in two runs of two. Earlier runs on an overloaded machine had taken 5.5
and 11.4 s. A thread dump showed the successor writing fences, of which each table needs eight.

Two checks that shared ten cores, at a load average of 115, each had waits of over 30 s. In one, a commit's reply was lost as all coordinators were killed, and
the feed answered for its version only after the 30 s of retention. So the record was incomplete, which the judge reports as a version that nobody saw.

**Runs on a quiet machine** [The manual](../../verification/check/README.md#results) has the latest five, which kept the 3 s. So did four at `48e0772b` (2.0 to 2.2 s). Of three at `bccbddbb`,
seed 70107 had 2.9 s, 91077 had 2.0 s, and 91002 failed with 6.5 s. There a coordinator had been
isolated for 5 s. For about 20 s its watch and its feed then failed with "catching up with the log for 10 s", while the others were killed and
made mute in turn. That was before the sixth fix.

The first run of seed 91077 ended in an error of the check: a worker was gone after its pause, without a message, as in known bug 19. Its record,
judged afterwards, breaks no promise, and its longest wait is 2.0 s; memory was not recorded. The shell that had started the check ended at about
the time of that pause, which may be the cause. The seed was run once more, under a shell that stayed.

**With format 3** One run at `2df69e27` on an idle machine (MinIO, partitions, 120 s, 256 MiB) had 7 waits over 3 s, of 3,714: up to 5.4 s while two coordinators were paused, 4.1 s under a pause and 3.3 s under a kill.
Five runs of 170 s at `aaa2dd29`, on 20 cores, had longest waits of 2.2 to 2.6 s. Both the product and the check's load have changed since: the check now also drops, removes, backs up and recovers a table.

**With [heirs](../failover-at-peak.md)** One such run on fourteen cores of a machine with a load average of over 100 had 26 waits over 3 s, of 902. The longest, 11.5 s, began while a terminated coordinator restarted; a pause cost 1.2 s and a kill 2.5 s.
It was not traced. All three coordinators also peaked at 249 to 251 MiB, where the check allows 248.

## With format 4

Five more causes were removed: [queues to open a table](restarted-coordinator-answered-in-turn.md), [needless takeovers](cut-off-coordinator-took-the-table-back.md), [a short tail](busy-table-waited-for-room-of-idle-ones.md),
[asking empty disks](commits-waited-for-empty-disks.md) and [repeated checks](repeated-checks-fed-an-overload.md), where runs with a hundred tables are listed too. **The check still fails, and its totals show no clear gain.**

These are all the runs, on MinIO with partitions. Each kept its own ten cores busy, on a machine with a load average of 75 to 155. Sampled runs had 70 or 90 s of faults, and passed the limit on memory; the others had 170 s. None broke any other promise.

| Code | Seed | Waits over 3 s | Longest | Peak MiB |
| --- | --- | --- | --- | --- |
| `c77a355e` | 91002 | 18 of 1,990 | 10.7 s | 240 |
| the same, with a profiler | 91002 | 7 of 1,340 | 5.6 s | 267 |
| the same, with sampled stacks | 91002 | 7 of 2,180 | 5.3 s | 294 |
| sampled, with a young generation of 24 MiB in place of 13 | 91002 | 33 of 420 | 13.3 s | 281 |
| sampled, with the fixes' first form | 91002 | 8 of 1,614 | 7.1 s | 299 |
| with the fixes | 91002 | 16 of 2,340 | 9.8 s | 240 |
| the same | 70107 | 18 of 2,296 | 8.7 s | 241 |
| the same | 91077 | 9 of 2,550 | 13.4 s | 242 |
| and 8 MiB less cache, which was not kept | 70107 | 15 of 2,086 | 9.5 s | 241 |
| with the fixes, at 1 GiB | 91002 | 5 of 3,318 | 16.4 s | 989 |

About ten episodes were traced. After a single fault, the next term mostly began within 0.7 to 1.5 s. What remains comes afterwards:

- In every full run, the longest wait followed the kill of all coordinators with their disks. Three cold processes then meet each waiting request several times. More memory does not help.
- At 256 MiB, a successor's backlog leaves 60 to 69 MiB live, where the old generation has 68. The collector then takes half of the time or more.
  Full collections now leave no garbage behind, where they could leave 5%. That was not timed alone. At 1 GiB, the other faults cost at most 3.2 s.
- The sequencer's serial step was at work in about half of the samples, with no single costly part.

Serving the newest requests first during a backlog was not tried. It would shorten the probes' waits at the other clients' expense.

The independent script for [a fault during a takeover](fault-during-takeover.md) took 3.2 s on overloaded cores. On the ten others it took 2.2 and 2.5 s, against 2.5 s twice before the fixes.

At a load of about 200 on 22 cores, `PromisesOnS3Test` once failed because its clients did not see every version before it expired, and `SimulationTest` ran out of time. Both passed once the machine was free.

## After the backlog's causes

[Seven more](backlog-outlasted-its-fault.md) were removed. **The check still fails on ten cores.** Each run had ten cores of its own, and used them up, beside 22 busy ones. Little time went on waiting for the disk.
Only the first two ran to their end, and they broke no other promise. The others were not judged, and their memory was not checked.

| Code | Seed, seconds | Longest wait after one fault | After all were wiped |
| --- | --- | --- | --- |
| `1e27e48e`: 22 of 1,570 waits over 3 s | 91002, 170 | 7.5 s | 11.9 s |
| `307fced9` under its own, lighter check: 4 of 3,752 | 91002, 170 | 7.2 s | 4.0 s |
| `1e27e48e`, with a profiler | 91002, 50 | 3.7 s | 10.5 s |
| the same, with sampled stacks too | 91002, 25 | 5.2 s | 10.2 s |
| with sampled stacks | 70107, 170 | 9.7 s | 5.9 s |
| with a heap dump | 70107, 100 | 7.4 s | stopped |
| shared proofs and readings, and the tail's room; sampled | 91002, 40 | 11.2 s | 8.7 s |
| the same, unsampled, with 20 MiB more heap than fits | 70107, 100 | 5.0 s | 11.9 s |
| all fixes, sampled | 70107, 100 | 5.5 s | 5.9 s |
| all fixes, with the JVM's usual thresholds for compiling, which were not kept | 70107, 25 | 1.8 s | 3.9 s |
| all fixes | 91002, 170 | 3.9 s in ten faults | not reached |

The last ended in an error: a paused coordinator stopped when the shell that had started the check ended, probably by SIGHUP.
The four before it also fetched runs of keys together, which showed no gain and was not kept.

These causes were seen in stacks and logs, and remain:

- One table in a failover can hold seven eighths of a lane.
- A new process takes 1.3 to 3 s to read a table, and a second or more to fetch runs for its first commits.
- Libraries keep some 20 MiB of the heap, where `Resources` allows for less. The collector takes 20 to 40% of a busy coordinator's time.

## On quiet cores

`verification/check/run local --partitions --minio PATH --seconds 170` ran three times in a row at `1f017462`, with its limits unchanged, on 32 cores that ran nothing else.
No earlier commit of this release ran so, so the cores and the fixes cannot be told apart.

| Seed | Verdict | Longest wait | Peak memory |
| --- | --- | --- | --- |
| 91002 | every promise kept | 2.25 s | 243 MiB of 256 |
| 70107 | every promise kept | 2.95 s | 242 MiB of 256 |
| 91077 | **failed** | 8.49 s | 243 MiB of 256 |

## After a second fault

The long waits of seed 91077 came when two coordinators were paused just after two had been cut off from the store. [Seven causes](survivor-refused-its-clients.md) were removed.
One run of that seed followed, beside builds and tests. That pause cost 2.1 s, but **the run failed**: 13 of 2,072 waits passed 3 s. It broke no other promise.
One took 3.2 s while two were cut off from the store. The others began with a terminated coordinator that took 20 s to come back, and were not traced.

Nothing was tried for the hundred tables. Their test allows four calls to the store for each takeover and commit, which is fewer than the protocol's writes alone.

**With tenures** At `8a353122`, on 20 cores of a machine whose other work was one benchmark on nine others and 45 s of a build, seed 1 had 37 of 1,426 waits over 3 s, the longest with 16.4 s. It kept every other promise.
A profile of seed 70107 showed why: each coordinator used about 2.3 cores, and was paused by its collector for a fifth of the time. Calls to the store took a third of the processor time and half of the allocation.
[Those calls are cheaper now](../direct-calls.md). At `012a5511` the check has run only on an overloaded machine, where the longest waits were 18.7 s, and 6.7 with witnesses.

## Release 0.5.0

Logs and a sampling profiler showed these causes. Each test fails without its fix. **They were not timed one by one.**

| Cause | Fix | Test |
| --- | --- | --- |
| A coordinator that was cut off found an idle table's log standing still, took it, and ended its sequencer's whole tenure. That stopped the busy table too, for waits of 5 s | One that misses all others ends only that term | `FailoverTest.aMemberThatReachesNobodyEndsNoTermButThatOfTheTableWhichItTakes` |
| It was then the first to take the vacant table, up to three times in a row | It waits until the log has stood still for 1.5 s | `aSequencerThatIsCutOffLeavesTheOthersTimeToTakeItsVacantTable` |
| With its network mended, it deposed a sequencer for a call from before. Inferred from one log | The same wait, if that one has just replied | `norWhenItHearsTheSequencerAgainAndACallFromBeforeFails` |
| The readers of one table each took one of three shares of the room for opening tables | One share for a table | `thoseThatWaitToReadOneTableLeaveTheRoomToOthers` |
| A restarted sequencer waited a second for a successor to its earlier term, as did the others | It does not wait | `TenuresTest.aProcessThatStartsAtItsAddressWaitsForNoOtherSuccessor` |
| So did everybody after a damaged record of a tenure | Likewise | `aSequencerThatFindsADamagedRecordWaitsForNoSuccessor` |
| In a table of entries alone, each commit of a new sequencer's backlog took its own sample of the files, in 30 requests. Commits waited 5 to 6 s for the store | They share one | `RequiredFilesTest.aBacklogOfCommitsSharesOneSampleOfATableOfEntriesAlone` |
| It fetched the runs of keys one after another, for up to 3 s | The small ones come together | `ColdLookupTest.soDoesOneForAKeyHoweverManyRunsOfKeysThereAre` |
| Listings and looks for absent files took 11% of the processor time and a fifth of the allocation | [Direct calls](../direct-calls.md#listings) | `DirectCallsTest` |

**Cost** The last survivor of three revokes terms where it ended a tenure, and may wait 1.5 s for a table that has only just fallen vacant. Neither was timed with many tables.

These are all the runs, on ten cores, at a load average of 90 to 200 on the machine's 32. Only those with a number for their memory ran to their end and were judged; the others were stopped after the last fault.
† marks those beside which a simulation took one of the cores. The last two columns have the waits over 3 s and the longest wait.

| Code | Seed, seconds | Waits | Peak MiB | Before all were killed | After |
| --- | --- | --- | --- | --- | --- |
| `96b5e671` | 91002, 170 | 2,448 | 245 | 14; 5.3 s | 3; 4.2 s |
| the same, with a profiler and a heap dump | 91002, 80 | 1,947 | | 13; 7.7 s | 4; 11.3 s |
| the same, with the class archives not relocated | 91002, 60 | 647 | | 8; 6.0 s | 5; 4.9 s |
| the first and third fix, the sample and the listings; with a profiler | 91002, 85 | 1,440 | | 3; 4.6 s | 3; 5.9 s |
| and the second fix and the keys; the JVM's usual thresholds for compiling † | 91002, 85 | 1,242 | | 1; 3.0 s | 4; 4.4 s |
| the same, with a profiler † | 91002, 40 | 554 | | 1; 3.3 s | 5; 6.3 s |
| the same code with the launcher's thresholds † | 91002, 15 | 271 | | none; 2.6 s | 3; 5.0 s |
| the same † | 70107, 170 | 1,622 | | 6; 5.2 s | 7; 7.3 s |
| `ec61fd65`: all but the damaged record | 70107, 50 | 756 | | 1; 3.6 s | 4; 4.9 s |
| the same, with the usual thresholds | 70107, 50 | 960 | | 2; 3.2 s | 3; 4.5 s |
| `b756fba3`: all fixes | 91002, 170 | 2,670 | 239 | 5; 5.5 s | 2; 4.4 s |
| the same | 70107, 170 | 2,526 | 242 | 7; 4.1 s | 4; 5.8 s |
| the same, while a build ran on all cores | 91077, 170 | 1,592 | 240 | 26; 10.3 s | 7; 10.1 s |

So the one seed that ran in full before and after has fewer long waits, and no shorter longest one. The wait after all were killed shows no gain.

### What lost

- **The usual thresholds for compiling** brought the first commits a second sooner in one pair of runs. They took 10 MiB more, where about 6 are left.
- **Mapping the class archives without relocation** spares a trivial program 40 MiB. In a coordinator 55 of the larger one's 56 MiB were resident all the same.
- **`verify`** was suspected, and took 1.4% of the processor time after a restart.
