# In a versioned MinIO bucket, vacuum left a file's older version, which became readable again

Fixed. Not listed before. Breaks F9.

**Found by** the independent test of vacuum's fixes.

**How it showed.** Of 600 dead files with three versions each, vacuum reported all as deleted, and two then gave an earlier upload. No live file was lost.

**Cause.** MinIO's `NextKeyMarker` is the last key with a suffix. Taken for a key, it passed over the one amid whose versions the page had ended.

**Fix.** A listing takes its position from the page's entries, and only hands the marker back. A key at which a page ended is also listed again, since MinIO can end the next page early.

**Test.** `MinioLockTest.aDeleteTakesEveryVersionOfAKeyAmidWhichAPageEnds`, and `VersionedBucketTest.aKeyIsDeletedWholeIfTheListingEndsEarlyAmidItsVersions`.

**Cost.** In a versioned bucket, about one more listing for each page that ends at a key that is to be deleted. Versions that were left earlier stay until they are deleted by hand.
