# Roots that a successor owed were left out

Fixed for failed writes and long tails. Open if the successor ends first. Breaks B14.

**Found by** the author of [the fix that writes them](checkpoints-skipped-at-takeover.md), by reading.

**How it showed.** A checkpoint that was under way at a takeover got no root if its tail counted as over 8 MiB, which 2,000 small commits do, or far fewer where many tables are open, or if its one write failed. Reads of those versions were right, but replayed more commits.

**Cause.** `SkippedRoots` measured a tail by the memory that it takes when opened, and forgot a root before it had written it.

**Fix.** It goes by the bytes that the root would hold, allows 8 MiB or a sixteenth of the memory for work, and tries a failed write again every five seconds.

**Still open.** The list of owed roots is in memory, so it is lost if the successor ends within the moments that it takes to write them. A root above that size is still left out, which takes hundreds of commits of tens of KiB each. Writing them before the newest root would end both, and would make commits wait at every takeover.

**Test.** `MissedCheckpointsTest.alsoThoseWithALongerTailThanTheSuccessorWouldAllow` and `alsoOneWhoseFirstWriteFails`. `alsoThoseThatASuccessorStillOwedWhenItEnded` is expected to fail.

**Cost.** Such a root can have up to 32 MiB.

**Tried and failed.** Having each term list the last 128 checkpoints and fill the gaps passed that test, and was undone. After a repair, the gaps can never be written,
but each term replayed them and folded their tails into the store: the independent test saw 300 to 346 MiB of unused runs for each takeover, on a table of 160 MiB.
By reading, gaps whose roots are too large would do the same. A store that fills is worse than slow reads of a few versions.
