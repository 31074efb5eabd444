# Damaged caches were blamed on the store

Fixed. Shown by `verification/finds/core/26`. Breaks F10 and F12.

**Found by** an independent model tester.

**How it showed.** The coordinators' local files were overwritten, and twelve plans then ran at once. Some got `corrupt`, with the advice to replace a sound table, or the table was rebuilt without a sound run.

**Cause.** After a wrong checksum, a reader dropped the object's copies and read again, but again through the cache. Whatever could bring damage back there got the store blamed:
another thread that still had a kept copy, or a disk that goes on failing. Runs, key indexes and column indexes all did so.

By reading, the author found two more. A claim's second copy was made from cached bytes that nobody checked. And the note of where a root lies was kept on the local disk without a checksum.

**Fix.** The second read is `Store.readUncached`, from the store straight into memory. So are the reads that copy a claim, and those of an oversized slot. `RecentObjects` keeps each copy's checksum in memory.

**Rejected.** Dropping the copies atomically would close one race, but not help with a failing disk.

**Test.** `DamagedCacheTest` and `IndexTreeTest.aFailingLocalDiskIsNotBlamedOnTheIndex`, in which every block is spoiled before its first read, and `BlockCacheTest.aDamagedCopyOfASmallObjectIsNone`.

**Cost.** One small request for each damaged section, and a checksum for each small object that is cached.
A coordinator's own reads of data files still pass through blocks that last for one use, and get no second try.
