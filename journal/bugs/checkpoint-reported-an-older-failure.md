# A requested checkpoint failed for a fault that was over

Fixed. Breaks no promise, but made a test fail now and then.

**Found by** a run of the tests on a loaded machine, in `CheckpointPipelineTest.failedFoldsAndRootsLoseNothing`.

**How it showed.** `checkpoint` got the store's error after the store had recovered. A second request succeeded.

**Cause.** Background work leaves later folds under way when it returns. One of them failed, and the next caller to drive the
pipeline was handed that failure.

**Fix.** A request first finishes what was under way before it. If that fails, it is logged, and the request begins again from the newest root.

**Test.** `CheckpointPipelineTest.aRequestedCheckpointDoesNotFailForAFoldThatWasUnderWayBeforeIt`.

**Cost.** On a store that is still failing, a request may wait for two failures instead of one.
