# The repeat of a landed Iceberg append was told that nothing was written

Fixed before any release. Breaks E24.

**Found by** an independent model tester, in the fix of [ignored rollbacks](iceberg-ignored-parts-of-a-request.md).

**How it showed.** A commit's reply broke off after its headers. A second `commit()` in Java got "refuses a rollback. Nothing was written.
This request will never land", though the rows were in the table. A writer that believed it would write them again.

**Cause.** The headers had the cookie of the writer's own snapshot. A Java client that finds that snapshot only asks to move `main` there, as a rollback does.

**Fix.** `MoveOfMain` succeeds if that snapshot is still the newest version, which is right for both. Otherwise its error says that the append has landed.

**Test.** `SparkAppendTest.aRepeatThatFindsItsOwnSnapshotSucceedsOrHearsThatItHasLanded`.

**Cost.** After another writer's commit, such a repeat gets `CommitStateUnknownException` where it used to succeed.
