# In a versioned MinIO bucket, vacuum left files that it reported as deleted

Fixed. Breaks F9 and K7.

**Found by** the second independent test of the operator's tools.

**How it showed.** With the partitions `York` and `York-North`, three of six deleted files were still there, and vacuum had forgotten them.

**Cause.** MinIO ends a listing of versions early if it starts inside such a folder, and a key that the listing lacked counted as gone.

**Fix.** A key that was not listed is asked for with itself as the prefix.

**Test.** `VersionedBucketTest.aKeyThatAListingLeavesOutIsDeletedAllTheSame`.

**Cost.** In a versioned bucket, one more listing for each key that is absent or was missed. Files that were left earlier are in no record, and must be deleted by hand.
