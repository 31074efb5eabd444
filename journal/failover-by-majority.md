# Failover by majority

## The problem

0.5.0 decided for each table who takes over, by what this process had once heard of that table's term. Yet one table's verdict ended a tenure in all tables. Three gaps between those rules were found:

- [Two of five took a busy table from the other three](bugs/minority-took-the-table-back.md), and kept it while the partition lasted.
- [A cut-off sequencer kept a table that the others had never opened](bugs/cut-off-sequencer-kept-an-unopened-table.md).
- [One of two ended its healthy peer's tenure](bugs/one-of-two-ended-a-healthy-tenure.md).

## The design

Only timing depends on any of this. Fences and records decide who leads, as before.

A greeting's answer names the addresses that its sender misses. `Majority` counts those, once for the process, and asks nothing.

| This process | May |
| --- | --- |
| misses the sequencer, and so do most members | end its tenure, and give each table to its heir, though the log moves and the term was never heard |
| reaches no majority | take a table while a write of its own waits and the log stands still, which ends that term alone. It leaves a vacant table to the others for 1.5 s if they could be a majority |
| reaches a majority, which hears the sequencer | take that table by the older rules, which ends that term alone |

**The dead are not counted.** A process that misses another, or is told that it is missed, leaves an object in the store twice a second and lists the others' (`LifeSigns`). One that has left none in six such rounds is silent, and drops out of the count.
So a lone survivor is a majority of one after 3 s, and only then ends a tenure or takes a table that nobody writes. Until then its writes take their own tables. A member that leaves signs is never struck off the roster.

**Beside 0.5.0.** It skips the new field and the new objects. Its greetings say nothing, so it is asked by the motion that it knows, as is a member whose greeting is older than the silence. It leaves no signs, and so never counts as silent.
A new member that reaches no majority refuses its motions. On the smaller side of a split, 0.5.0 still acts by its own rules, and the larger side takes the table back.

| Option | Verdict |
| --- | --- |
| "Silent" means that none of its logs moves | No. The judge may not have the busy tables open, which is the second bug again |
| A majority of all who answered in the last ten minutes | No. After a shrink, or new addresses, the dead would outvote the living for that long. And after ten minutes of a split, each side would strike the other off and be a majority |
| Signs at all times | No. An idle cluster would pay for them |
| Signs only from a process that misses somebody | No. Behind a firewall that stops one side's calls alone, the other side misses nobody, and would look dead |
| One object that is overwritten | A name is never given other bytes in this store |
| Votes by greetings alone | No. They are up to a quarter of a second old, and 0.5.0 and a process that has just started give none |
| An heir's 5 s of grace for any next term, as before | No. When the smaller side takes a quiet table, the larger would wait that long. It now goes to members that were within reach, and ends with an unanswered call |

The options were decided by reasoning. None was built.

## What was checked

`PartitionsTest` runs two to seven coordinators in simulated time, each of which notices a silence after 0.3 to 1.25 s. Its cuts lose everything, what either side sends, or either side's calls alone. Each side sequences a table that all write, one that the other has never opened, and one that the larger side seldom writes.
With the former rules 17 of its 20 cases failed, with waits as long as the split. Now the longest wait is about 2.6 s. Its members "of 0.5.0" only leave the new field out, and run today's rules.

On processes, all on a machine with several times more threads than cores, so that no time counts:

- storm/02 was served after 2.3 s. With a coordinator of 0.5.0 as the heir, it was served after 3.5 s.
- storm/01 has not passed on MinIO, where it had three cores, which its load alone filled. Three runs gave no verdict, for refused reads or stalled proxies. **One failed:** the store already took over a second before the split, and the three waited 13.5 s. They then kept the table for the rest of a split of 65 s.
- The same script on a directory passed, once, with waits of 1.3 to 2.1 s in its four splits. There 0.5.0 failed in the first split, with 9.6 s and until it healed.
- One run of storm/01 showed a member of the smaller side taking a moving log, as the "silent successor" of a sequencer that it had lost. It now leaves a successor alone that may have a majority (`theSmallerSideLeavesTheSuccessorOfADeadSequencerAlone`).

## What it costs

- While any member is missed, each of the others lists a folder twice a second, for ten minutes after a death. For the first 3 s, and throughout a partition, it also writes and deletes an object as often. Then it does so every 5 s.
- Of two coordinators, the survivor ends terms one table at a time for 3 s, in shared records. Its tables that nobody writes wait those 3 s for a sequencer, and for their next write or upkeep if the other was of 0.5.0.
- Where both sides of a split write one table, and the larger pauses for 1.5 s, the table goes back and forth. Each return ends the tenure of the smaller side's sequencer.

## What remains

1. **The older rules for each table still stand behind the majority.** Gone are the heirs' need to have heard the term, each table's own judgement of being alone, and the callers in a complaint.
   `isCutOff`, `wasMuteFromTheStart`, `deposeSilentSuccessor`, `isOfEarlierCluster` and the notes of `Callers` remain, for two reasons. They serve a cut of one link, where no majority misses anybody. And `LivenessTest` and `SuccessionTest` state them on coordinators that never greet each other, so those tests must be replaced first.
   For one link, the better rule is that the sequencer hands over to a member that misses nobody. Today one of the two ends refuses its clients.
2. **A slow sequencer does not hand over** for want of cores. `Members.isFoundSlow` has the fact.
3. **A takeover's shared steps** are still made for each table: the proof of the store, the roll call, and one motion to the heir. `SuccessionTest.soDoesOneThatInheritsAHundredTables` is expected to fail.
4. Upkeep that is due still takes a table that has been idle for five minutes, on either side of a split. That ends no tenure.
5. A process that starts at a new address behind a partition is listed by the others within 10 s. Until then they may leave no signs for it, and it can end one tenure.
6. Nothing was timed on idle cores, and storm/01 has yet to pass on MinIO.
