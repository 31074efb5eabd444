# Stale blocks in a spill passed their checksums

Fixed. Broke R3 and F10.

**Found by** an independent tester of the core (`verification/finds/core/47`).

**How it showed.** During a commit, the start of a spill of keys got the bytes of an earlier commit's spill. The commit landed, and plans by key missed its file from then on.

**Cause.** The checksums were seeded with the spill's number within its sort, so the first spills of all sorts had the same seed.

**Fix.** Each spill of keys has a random seed. So have those of an index's buckets and of a run's bounds, which had none.

**Test.** `ScratchTest.theIntactBytesOfAnotherSortsSpillAreRefused`. None forces stale bytes into the other two.

**Cost.** None.
