# A checkpoint that was set back across an upgrade dropped a batch

Fixed. Breaks E6.

**Found by** the author, and shown by an independent model tester.

**How it showed.** A release without fingerprints wrote the ids 1 and 2. After an upgrade and a set-back by one batch, 3 and 4 arrived, and the table got 1, 2 and 4.

**Cause.** An epoch without a fingerprint matched every fingerprint.

**Fix.** It matches only the fingerprint `none`. The connector falls back on that for a batch that Spark cut before this run began, and before the table got that epoch, which is what a replay is.
Refusing all such batches would have stopped every stream that was killed for the upgrade just after a commit.

**Test.** `StreamSetBackTest.aBatchOfAReleaseWithoutFingerprintsIsSkippedOnlyIfItIsReplayed`. `RoutesTest` asserted the fault, and now expects `conflict`.

**Cost.** The second condition compares the driver's clock with the log's. One that is ahead, or a batch older than the retention, has a true replay refused. One that is behind by more than the
whole time between the two batches lets a set-back pass at its second start. The first always fails.
