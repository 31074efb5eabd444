# Vacuum took a spare that an import needed

Fixed.

**Found by** an independent model tester (`verification/finds/operator/60`).

**How it showed.** Delta's `RESTORE` brought back a file whose removal had expired. Vacuum deleted its spare while the import ran, which exited with 0. After Delta's `VACUUM` the file was nowhere.

**Cause.** The commit's check of a vacuumed path was content with the original.

**Fix.** [One rule for spares](../one-rule-for-spares.md): the add needs its spare, and the import starts again.

**Test.** `SpareCopiesTest.andIfASpareGoesBeforeItsCommit`, `LogReplayTest.vacuumListsALinkThatIsAllThatIsLeftOfItsFile`, and that script.
