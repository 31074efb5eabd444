# Roots that a successor owed were left out

Fixed, except for very large roots. Breaks B14.

**Found by** the author of [the fix that writes them](checkpoints-skipped-at-takeover.md), by reading.

**How it showed.** A checkpoint that was under way at a takeover got no root if its tail counted as over 8 MiB, which 2,000 small commits do, or far fewer where many tables are open, or if its one write failed. Reads of those versions were right, but replayed more commits.

**Cause.** `SkippedRoots` measured a tail by the memory that it takes when opened, and forgot a root before it had written it.

**Fix.** It goes by the bytes that the root would hold, allows 8 MiB or a sixteenth of the memory for work, and tries a failed write again every five seconds.
The list of owed roots was only in memory, so it ended with the successor. Now each term looks for gaps among the last 128 checkpoints. Its replay folds nothing, and the first root that cannot be written ends its gap.

**Limit.** A root above that size is left out, which takes hundreds of commits of tens of KiB each. Those versions are right, and replay more commits. Writing it before the newest root would make commits wait at every takeover.

**Test.** `MissedCheckpointsTest.alsoThoseWithALongerTailThanTheSuccessorWouldAllow`, `alsoOneWhoseFirstWriteFails`, `alsoThoseThatASuccessorStillOwedWhenItEnded` and `thoseBeforeARepairCostALaterTermOneTryAndNoRoom`.
`alsoOneOfMoreThanEightMebibytes`, an expected failure, shows the limit.

**Cost.** Such a root can have up to 32 MiB. A term begins with up to two listings in the background, and one replay for each gap that cannot be filled.

**Tried and failed.** The same search with the ordinary replay, for every version of a gap, was undone. After a repair, the gaps can never be written,
but each term replayed them and folded their tails into the store: the independent test saw 300 to 346 MiB of unused runs for each takeover, on a table of 160 MiB.
By reading, gaps whose roots are too large would do the same. A store that fills is worse than slow reads of a few versions, hence the replay that stores no runs. That large case was not measured again.

**The simulation** took a root that it had deleted for spoiled ever after, and failed at seed 30 when one was written again and became the floor. Such a root now counts as whole, and the runs that it names are checked.
