# A later removal of another path makes vacuum delete a new file under a dead name

Open. Breaks the promise that such a file is left for a day.

**Found by** an independent model tester.

**How it showed.** With a retention under a day, `a` was removed, a new `a` was stored, and `b` was removed. Once both removals had expired, vacuum deleted the new `a`. Its commit got `conflict`, so nothing confirmed was lost. The script is `verification/finds/core/61-later-removal-condemns-a-new-file.py`.

**Cause.** `ClaimedFiles` compares a file's date with the newest removal of the whole round, not with that of its own path.

**Why it is open.** No fix was tried, for lack of time. Going by each run's date is not enough, since checkpoints merge removal runs and keep only the newest date. An exact fix would have those merges (`Relayout.mergeRecords`, `DeadFiles`) stamp each undated row with its run's date, the latest winning among duplicates, and `ClaimedFiles` judge by the row.

**Way round.** Give new files new names, or keep the retention longer than a writer takes to commit a stored file.

**Test.** `StoreDatesTest.alsoIfAnotherPathWasRemovedAfterItWasStored` is expected to fail.
