# A repeated `recover` published a copy of the wrong size

Fixed.

**Found by** an independent model tester (`verification/finds/operator/43`).

**How it showed.** An earlier attempt's copy was cut short. The repeat reported success, and queries failed.

**Cause.** [Only copies of the right size](recover-kept-a-stale-copy.md) were compared. Others were copied again, and nobody noticed that the name was taken.

**Fix.** Whatever has the name is compared with its source, also if it appears during the copy.

**Test.** `LastingBackupsTest.aRepeatedRecoveryKeepsNoFileThatDiffersFromItsSource`.

**Cost.** One more HEAD for each file of an earlier attempt.
