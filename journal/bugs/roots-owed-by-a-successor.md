# Roots that a successor owed were left out

Fixed, except for some large roots at a successor with less memory. Breaks B14.

**Found by** the author of [the fix that writes them](checkpoints-skipped-at-takeover.md), by reading.

**How it showed.** A checkpoint that was under way at a takeover got no root if its tail counted as over 8 MiB, which 2,000 small commits do, or far fewer where many tables are open, or if its one write failed. Reads of those versions were right, but replayed more commits.

**Cause.** `SkippedRoots` measured a tail by the memory that it takes when opened, and forgot a root before it had written it.

**Fix.** It goes by the bytes that the root would hold, allows 8 MiB or a sixteenth of the memory for work, and tries a failed write again every five seconds.
The list of owed roots was only in memory, so it ended with the successor. Now each term looks for gaps among the last 128 checkpoints. Its replay folds nothing, and the first root that cannot be written ends its gap.

A successor that cannot hold the tail folds it for itself and logs a repair, and no root before a repair was written at all. Each is now written with runs of its own, from the one before it, so every commit is folded once.
Such a root is marked as differing from the log's layout. That is safe only before a repair, where no release's cleanup puts its floor.

**Limit.** A root above that size is still left out if the successor could hold its tail, and so logged no repair. That takes a tail of over 8 MiB, and a successor with much less memory than its predecessor. Those versions are right, and replay more commits.

| Not built | Why |
| --- | --- |
| Such a root with runs of its own | Release 0.5.0 could make it the floor, and would then delete runs that the log needs |
| Log a repair in order to allow that | Cleanup would stand still for a whole retention |
| Use the predecessor's folds | They entered the log with the dead rows of later versions |

**Test.** `MissedCheckpointsTest.alsoThoseWithALongerTailThanTheSuccessorWouldAllow`, `alsoOneWhoseFirstWriteFails`, `alsoThoseThatASuccessorStillOwedWhenItEnded` and `thoseBeforeARepairAreWrittenOnceAndNeverBecomeTheFloor`, with `alsoThoseOfATailThatTheSuccessorCannotHold`.
`alsoOneOfMoreThanEightMebibytesThatItCanHold`, an expected failure, shows the limit.

**Cost.** Such a root can have up to 32 MiB. A term begins with up to two listings in the background, and one replay for each gap that cannot be filled.

**Tried and failed.** The same search with the ordinary replay, for every version of a gap, was undone. After a repair, the gaps can never be written,
but each term replayed them and folded their tails into the store: the independent test saw 300 to 346 MiB of unused runs for each takeover, on a table of 160 MiB.
By reading, gaps whose roots are too large would do the same. A store that fills is worse than slow reads of a few versions, hence the replay that stores no runs, and a fold only once it has succeeded. That large case was not measured again.

**The simulation** took a root that it had deleted for spoiled ever after, and failed at seed 30 when one was written again and became the floor. Such a root now counts as whole, and the runs that it names are checked.
