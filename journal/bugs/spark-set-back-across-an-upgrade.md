# A checkpoint that was set back across an upgrade dropped a batch

Fixed for every batch that this release cuts. Breaks E6.

**Found by** the author, and shown by an independent model tester.

**How it showed.** A release without fingerprints wrote the ids 1 and 2. After an upgrade and a set-back by one batch, 3 and 4 arrived, and the table got 1, 2 and 4.

**Cause.** An epoch without a fingerprint matched every fingerprint.

**Fix.** A stream is stopped at its start if the table has the number that its next batch would get. That needs no clock, and leaves no new batch in the checkpoint, so every start fails alike.

A batch that is in the checkpoint already may be a true replay. An epoch without a fingerprint matches only the fingerprint `none`, and the connector falls back on that if Spark cut the batch before the table got that epoch.
Refusing all such batches would have stopped every stream that was killed for the upgrade just after a commit. That comparison of the driver's clock with the log's was at first the only guard, and a slow driver passed it at its second start.

**Test.** `StreamSetBackTest.aBatchOfAReleaseWithoutFingerprintsIsSkippedOnlyIfItIsReplayed`. `RoutesTest` asserted the fault, and now expects `conflict`.

**Cost.** One request at each start of a stream. A driver's clock that is ahead, or a batch older than the retention, has a true replay of such an epoch refused.

**What stays open.** An earlier release may itself have cut the new batch after the set-back, by a clock that was behind by the whole time between the two batches, and have been killed before it finished that.
The checkpoint and the log are then exactly those of a true replay. Only the rows differ, as a true replay's [may too](../stream-checkpoints.md). `norIsOneThatSuchAReleaseCutByASlowClockAfterASetBack` is expected to fail.
