# Some requests waited for a lock without a deadline

Fixed. Listed as lead 9 of the design review. Breaks L7 and L8.

**Found by** the design review, by reading.

**How it showed** Each repeat of a merge's commit that hung kept a place in the `heavy` lane for as long as the first.

**Cause** `MergeTracker`, `Recovery` and `SharedJob` called `lock()`.

**Fix** They answer `busy` after 10 s, or after a minute behind an earlier `verify` or full checkpoint.

**Test** `MergeWaitsTest.aRepeatDoesNotWaitOutACommitThatHangs`. The other two have no test of their own.

**Cost** A request behind a long pass of its kind must be repeated.
