# Roots that a successor owed were left out

Fixed, except for very large roots. Breaks B14.

**Found by** the author of [the fix that writes them](checkpoints-skipped-at-takeover.md), by reading.

**How it showed.** A checkpoint that was under way at a takeover got no root if its tail counted as over 8 MiB, which 2,000 small commits do, or far fewer where many tables are open, or if its one write failed. Reads of those versions were right, but replayed more commits.

**Cause.** `SkippedRoots` measured a tail by the memory that it takes when opened, and forgot a root before it had written it.

**Fix.** It goes by the bytes that the root would hold, allows 8 MiB or a sixteenth of the memory for work, and tries a failed write again every five seconds. The list of owed roots is only in memory, and was lost if the successor ended first, so each term now lists the last 128 checkpoints once and takes over the gaps.

**What remains.** A root above that size is still left out, which takes hundreds of commits of tens of KiB each. Writing them before the newest root would end that, and would make commits wait at every takeover.

**Test.** `MissedCheckpointsTest.alsoThoseWithALongerTailThanTheSuccessorWouldAllow`, `alsoOneWhoseFirstWriteFails` and `alsoThoseThatASuccessorStillOwedWhenItEnded`.

**Cost.** Such a root can have up to 32 MiB. One listing for each term of a table with two checkpoints or more, in the background. A root that is too large is replayed again in each term, until it is 128 checkpoints old.
