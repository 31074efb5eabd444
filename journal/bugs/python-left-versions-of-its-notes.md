# In a versioned bucket, Python's appends leave versions of their notes

Open.

**Found by** the author, and shown by an independent model tester (`verification/finds/clients/23`).

**How it showed.** Each append left its note and a delete marker under `_staging/`, also after a vacuum.

**Cause.** pyarrow deletes without a version's id, and vacuum lists only the notes that are visible.

**Not tried.** Having vacuum list the markers under `_staging/write-`, which needs a new call in every store. No row is at risk.

**Test.** `VersionedBucketTest.vacuumDeletesTheVersionsOfANoteThatAMarkerHides`, which is expected to fail.
