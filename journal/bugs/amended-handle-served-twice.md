# A handle whose vectors were joined was not known to be used

Fixed. Broke C8.

**Found by** an independent tester of the core, by reading.

**How it showed.** In a test, a handle was committed with `byRow` after another writer had deleted rows of its file. Its second use was not recognised, and got `conflict` for its rows. By reading, one with other options could land.

**Cause.** Joining the vectors gives a new run, so the log never named the handle's own.

**Fix.** The commit lists the ids of such runs, beside those of the handle's inline runs.

**Test.** `CommitEffectTest.aHandleWhoseVectorsWereJoinedIsUsedUp`.

**Cost.** An id in the log for each amended run.
