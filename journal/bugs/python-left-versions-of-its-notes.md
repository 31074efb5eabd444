# In a versioned bucket, Python's appends left versions of their notes

Fixed.

**Found by** the author, and shown by an independent model tester (`verification/finds/clients/23`).

**How it showed.** Each append left its note and a delete marker under `_staging/`, also after a vacuum.

**Cause.** pyarrow deletes without a version's id, and vacuum listed only the notes that were visible.

**Fix.** Vacuum lists the delete markers under `_staging/write-`, and deletes those notes with all their versions.

**Test.** `VersionedBucketTest.vacuumDeletesTheVersionsOfANoteThatAMarkerHides`.

**Cost.** In a versioned bucket, one more listing for each vacuum.
