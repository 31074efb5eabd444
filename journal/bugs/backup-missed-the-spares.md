# A backup beside Delta's vacuum missed the spares

Fixed.

**Found by** an independent model tester (`verification/finds/operator/62`).

**How it showed.** The backup ended with `corrupt`, though the table had a sound spare.

**Cause.** It chose between original and spare by one listing, which it kept for the whole command.

**Fix.** It looks for each original anew, and [turns to the spare](../one-rule-for-spares.md#readers) if that is missing or goes meanwhile.

**Test.** `SpareCopiesTest.aBackupOutlastsDeltasVacuum`, and that script.
