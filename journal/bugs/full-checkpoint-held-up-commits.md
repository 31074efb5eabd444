# The end of a full checkpoint held up commits while it yielded to them

Fixed. Never released. Breaks F1.

**Found by** the author, in the check on MinIO, seed 70107.

**How it showed** No commit landed for 13 s. The sequencer's slowest had spent 12.6 s waiting for a checkpoint.

**Cause** By reading, since no stacks were taken in that run: the last round of a full checkpoint holds the lock that other
checkpoints need, and commits wait for those. That round ran as background work, which is paced, gets connections last, and
waits for followers to fetch each new run.

**Fix** The last round runs in the foreground and waits for no follower.

**Test** `FullCheckpointTest.theRoundThatHoldsUpCommitsDoesNotYieldAsBackgroundWorkDoes`.

**Cost** Plans may have to fetch and index the runs of that round themselves.
