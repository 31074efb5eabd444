# A checkpoint that was set back across an upgrade dropped a batch

Fixed. Breaks E6.

**Found by** the author, and shown by an independent model tester.

**How it showed.** A release without fingerprints wrote the ids 1 and 2. After an upgrade and a set-back by one batch, 3 and 4 arrived, and the table got 1, 2 and 4.

**Cause.** An epoch without a fingerprint matched every fingerprint.

**Fix.** A stream is stopped at its start if the table has the number that its next batch would get. That needs no clock, and leaves no new batch in the checkpoint, so every start fails alike.

A batch that is in the checkpoint already may be a true replay, or one that the earlier release cut after the set-back. The checkpoint and the log look the same for both, so `CommittedBatch` compares the rows.
The batch is skipped only if it has exactly the rows that the table got under its number, and then none is lost. Anything else is refused, with the way on for either case.

Two other rules failed. Refusing all such batches stopped every stream that was killed for the upgrade just after a commit. Skipping one that was cut before the table got its number trusted the driver's clock, and a slow one lost the batch.

**Test.** In `StreamSetBackTest`: `aBatchOfAReleaseWithoutFingerprintsIsSkippedOnlyIfItIsReplayed`, `norIsOneThatSuchAReleaseCutByASlowClockAfterASetBack` and the two after it. `RoutesTest` asserted the fault, and now expects `conflict`.

**Cost.** One request at each start of a stream, and once after the upgrade one task that reads both batches. A true replay of such an epoch is refused if it gives other rows, as with `current_timestamp()`,
if its commit has expired, or if the table was restored since. Copying one file in the checkpoint marks it as done.
