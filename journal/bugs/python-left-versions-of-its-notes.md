# In a versioned bucket, Python's appends leave versions of their notes

Open.

**Found by** the author, and shown by an independent model tester (`verification/finds/clients/23`).

**How it showed.** Each append left its note and a delete marker under `_staging/`, also after a vacuum.

**Cause.** pyarrow deletes without a version's id, and vacuum lists only the notes that are visible.

**Test.** `VersionedBucketTest.vacuumDeletesTheVersionsOfANoteThatAMarkerHides`, which is expected to fail.
