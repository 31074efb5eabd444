# In a versioned bucket, vacuum makes one listing for each absent path

Open. It came with the fix of vacuum in versioned MinIO buckets. Breaks B14. Nothing is lost.

**Found by** the independent test of the fixes to vacuum.

**How it showed.** With 20 ms a request, 8,000 removed paths that had no object took 195 s, against 1.8 s without
versioning. 1,500 took 38 s, where 0.2.0 took 0.3 s. By reading, every removed file of an imported table is such a path.

**Cause.** MinIO can end a listing of versions early, so each key that a listing lacks is asked for by itself, one after
another.

**Fix.** None yet. Those listings could run side by side, and leave out paths under an imported root.

**Test.** `VersionedBucketTest.namesThatNeverHadAnObjectDoNotCostAListingEach`, expected to fail.

**Cost.** None.
