# A later removal of another path made vacuum delete a new file under a dead name

Fixed. Broke the promise that such a file is left for a day.

**Found by** an independent model tester (`verification/finds/core/61`).

**How it showed.** With a retention under a day, `a` was removed, a new `a` was stored, and `b` was removed. Once both removals had expired, vacuum deleted the new `a`. Its commit got `conflict`, so nothing confirmed was lost.

**Cause.** `ClaimedFiles` compared a file's date with the newest removal of the whole round, not with that of its own path.

**Fix.** Every merge of removal records writes the version and date of each path's latest removal into its row (`RemovalDate`), and vacuum judges by the row. A claim is made of those rows, so a vacuum that finishes another's has them too.
The version is there because a removal can reach the store later than its date.

| Considered | Why not |
| --- | --- |
| Go by each run's date | Checkpoints merge runs and keep only the newest date |
| Let the last input win among duplicates | Runs are merged by size, so their order is not that of time |
| A feature for writers | An earlier release copies the rows as they are, and never reads those two fields of a record |

Rows that an earlier release has merged go by their run's date until they expire.

**Test.** `StoreDatesTest.alsoIfAnotherPathWasRemovedAfterItWasStored` and the two after it.

**Cost.** A few bytes for each removal record and tombstone. Not timed.
