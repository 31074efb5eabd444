# A table with 10,000 apps takes no new one

Open.

**Found by** a review, by reading.

**How it showed.** The first batch of one more app gets `too_large`, however long the others have been silent. An `append` token can bring that about. Commits without an epoch, and known apps, go on.

**Cause.** Every root and every coordinator holds all epochs, so their number is bounded.

**Why it stays.** Epochs never expire, and dropping one would let its app's last batch land twice. Idle ones could move to a stored run, but descriptions, restores and backups all take the epochs as one map. That was not attempted.
A restore to a version with fewer apps makes room, and undoes the later commits too.

**Test.** `OneOutcomeTest.aNewAppCanCommitHoweverManyHaveEnded` is expected to fail.
