# `erase` starves beside updates of other rows

Open. The command fails with `conflict`, and the row is still live. Nothing is lost.

**Found by** a model tester, on a table with deletion vectors, a file of 2M rows, and an update every second or two. `delete` took 3 s, and `erase` gave up after about two minutes, in 3 of 3 runs. Without the writer it took 6 s.

**Cause** The erasure's merge removes the file, so it conflicts with every longer vector on it. Updates are quicker than the rewrite and never yield, and `MergeDriver` stops after 25 attempts.

**Planned fix** On a table with vectors, delete by vector first, and leave the rewriting to packing, which marks rows that were deleted meanwhile. That first merge must count as an erasure's, so that the next one abandons it after a kill. Elsewhere, take a turn as packing does.

**Test** `ErasedCopiesTest.itIsNotStarvedByUpdatesOfOtherRowsInTheFile` is expected to fail.
