# Each write from Python left a version of a folder's marker

Fixed.

**Found by** a model tester (`services/05`).

**How it showed.** Five appends sent five PUTs of `_staging/`. By its documentation, a versioned bucket of Amazon's keeps each.

**Cause.** pyarrow makes a folder anew after every delete, and listings hide such keys from vacuum.

**Fix.** Vacuum deletes that key's versions. pyarrow has no way to leave the PUT out.

**Test.** `VersionedBucketTest.aFoldersMarkersGoAndItsFilesStay`, on MinIO, which keeps one version of such a key.

**Cost.** One listing for each vacuum in a versioned bucket.
