# After `recover`, a merge's repeated opening was told to take a new key

Fixed. That advice would have applied the merge twice.

**Found by** an independent model tester (`verification/finds/operator/24`).

**How it showed.** The same opening, with the same key, got `bad_request` from the recovered table.

**Cause.** The row for key and request is named after the table's id, and the row for the key alone is not.

**Fix.** A key that was used before the recovery gets `not_found`, with the advice to look at the table.

**Test.** `LastingBackupsTest.theOpeningOfAMergeFromBeforeARecoveryIsNotCalledAnotherRequest`.

**Cost.** None.
