# A running task stores the row after an erasure

Open. After `erase` has exited with 0, a worker stores a data file with the whole row. No version lists it, and it stays until the next rewriting command, or for a day.

**Found by** a model tester, who killed an `update` and abandoned its merge, as the error of `erase` advises. The worker's task ran on for 20 s, in 2 of 2 runs on MinIO.

**Cause** The erasure waits for open merges, but not for the tasks of ended ones. `Task.carryOut` does not delete what it has stored when it finds its merge abandoned, and the command that would sweep is dead.

**Planned fix** The erasure outwaits the tasks that read an earlier version before its [closing inventory](../erasure.md#what-is-still-missed). A task deletes its files when its merge has ended.

**Test** `ErasedCopiesTest.whatTheTaskOfAnAbandonedMergeStoresAfterwards` is expected to fail.
