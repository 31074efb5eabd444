# In a versioned bucket, vacuum made one listing for each absent path

Fixed. It came with the fix of vacuum in versioned MinIO buckets. Breaks B14. Nothing was lost.

**Found by** the independent test of the fixes to vacuum.

**How it showed.** With 20 ms a request, 8,000 removed paths that had no object took 195 s, against 1.8 s without
versioning. By reading, every removed file of an imported table is such a path.

**Cause.** MinIO can end a listing of versions early if it starts in mid-folder, so each key that a listing lacked was asked for by itself, one after
another.

**Fix.** Such keys are listed by their common prefix, from its start. If one page holds everything under it, that settles them all. Otherwise they are divided by their next character.
Vacuum asks for groups of 250 paths side by side.

**Test.** `VersionedBucketTest`: `namesThatNeverHadAnObjectDoNotCostAListingEach` and `hiddenNamesThatAListingLeavesOutAreFoundAmongManyLiveOnes`.

**Cost.** Absent paths that lie hundreds of live files apart still take a listing each, and their groups a few more.
