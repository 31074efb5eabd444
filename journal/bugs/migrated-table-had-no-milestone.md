# A migrated table that nobody wrote did not notice a lost last commit

Fixed. Broke the promise that a lost object is detected.

**Found by** an independent model tester (`verification/finds/operator/25`).

**How it showed.** A table of format 2 was migrated and read. The store lost its last slot, and that version's number was given out again.

**Cause.** Only a takeover recorded a milestone.

**Fix.** The migration records one too. In a store that format 3 has migrated, it makes up for them once (`verification/finds/operator/48`). A table of format 3 keeps the one that its release left, which lags by a moment if that was killed, until its next takeover.

**Test.** `MigrationTest.aMigratedTableThatNobodyHasWrittenNoticesTheLossOfItsLastSlot` and `soDoesOneThatFormat3HasMigrated`.

**Cost.** The migration reads each log's end once more.
