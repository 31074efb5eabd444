# A table with 10,000 apps takes no new one

Fixed for tokens, which could lock each other out. Open for one writer's own 10,000 apps.

**Found by** a review, by reading.

**How it showed.** The first batch of one more app gets `too_large`, however long the others have been silent. An `append` token could bring that about for all others. Commits without an epoch, and known apps, go on.

**Cause.** Every root and every coordinator holds all epochs, so their number is bounded.

**Fix for tokens.** Beyond 10,000 apps, a token's name that has fewer than 500 still gets new ones, up to 20,000 in all. So it takes twenty more names to lock anybody out.
A lower cap for each name was rejected, since it would have stopped writers that share one token. A full table's epochs take twice the memory, which is counted.

**Why the rest stays.** Epochs never expire, and dropping one would let its app's last batch land twice. Idle ones could move to a stored run, but descriptions, restores and backups all take the epochs as one map. That was not attempted.
A restore to a version with fewer apps makes room, and undoes the later commits too.

**Test.** `OneOutcomeTest.aTokenThatHasUsedUpTheAppsLocksNoOtherOut`. `OneOutcomeTest.aNewAppCanCommitHoweverManyHaveEnded` is expected to fail.
