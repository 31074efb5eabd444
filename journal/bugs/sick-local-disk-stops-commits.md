# One coordinator's full local disk stopped a table's commits everywhere

Fixed. Listed as stress/02. Breaks B14.

**Found by** the independent stress test.

**How it showed** On S3, from 800 commits after the disk filled, commits at every coordinator got `spill_cap_exceeded`, which
clients do not repeat.

**Cause** Runs go to S3 through the local disk. A commit that helps with overdue checkpoints got their failure as its own answer,
and followers passed that on.

**Fix** That failure is now `busy`, of the kind that reports trouble with the store. A follower that gets it takes the table over
and carries the commit out itself.

**Test** `MissedCheckpointsTest.aSequencerWhoseLocalDiskFailsIsReplaced`.

**Cost** The table moves only once commits wait, which is eight checkpoints late. Until then the failures show in the log and in
`ledgerline_maintenance_failures_total`.
