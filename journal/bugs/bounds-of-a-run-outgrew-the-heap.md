# A full checkpoint with long statistics killed a small coordinator

Fixed. Listed as stress/05. Breaks B1 and L1.

**Found by** the author, by reading, and shown by the independent stress test.

**How it showed.** A full checkpoint of 3,200 files with 300 text columns and long partition values ended with `OutOfMemoryError` at 256 MiB.

**Cause.** A run that was being written kept two bounds of every stream for every part until its manifest. Long partition values make parts short, and so many.

**Fix.** `PartBounds` borrows their memory from the cache, and moves them to a checksummed spill beyond a sixteenth of it. The manifest is written one stream at a time.

**Test.** `RunMemoryTest.theBoundsOfManyPartsWaitOnTheDiskAndReachTheManifestWhole`.

**Cost.** Such a run needs room under the spill cap for its bounds. The stored format is the same.
