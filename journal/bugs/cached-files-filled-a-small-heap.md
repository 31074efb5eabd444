# Records of cached files filled a small heap

Fixed. Listed as limits/08.

**Found by** an independent model tester.

**How it showed.** At 256 MiB on S3, 14,000 small local files took 14 MB of heap, and the collector then ran most of the time.

**Cause.** Their number was limited to one for each 16 KiB of heap, but never to fewer than 16,384.

**Fix.** That floor is gone, so their records take at most a sixteenth of any heap.

**Test.** `LocalDiskTest.theRecordsOfCacheFilesShrinkWithTheHeap`.

**Cost.** The smallest coordinator keeps about 5,000 files, and reads others from the store.
