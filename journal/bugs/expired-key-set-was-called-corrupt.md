# An expired key set was called `corrupt`

Fixed. Shown by `verification/finds/core/20`. Breaks K4 and Y10.

**Found by** an independent model tester.

**How it showed.** A coordinator that had used a large set advised replacing the table when the set was used again after cleanup.

**Cause.** The cache kept the set open, so the join was the first to miss its values.

**Fix.** Values that cannot be read count as a set that is gone, and the client is told to send its keys again. For an open merge, whose sets cleanup spares, they remain `corrupt`.

**Test.** `KeySetMergesTest.aLargeSetThatHasExpiredIsNoDamageWhereItWasUsed`.

**Cost.** None.
