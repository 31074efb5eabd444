# A test assumed which bitmaps have a local copy

Fixed. Listed as 35.

**Found by** a run of the test suite that failed once.

**How it showed.** `SlicedBitmapsTest` found no copy of the fourth bitmap.

**Cause.** By reading: its clock moved whenever any thread waited, so a bitmap could go idle and another be kept whole,
without a copy.

**Fix.** The test's clock stands still, and the test damages two of the copies that exist. It asserts as much as before.

**Test.** The test itself.

**Cost.** None.
