# A checkpoint that had no room kept a full store from being freed

Fixed. Broke F6.

**Found by** a model tester, on real processes.

**How it showed** Commits filled a store until the fold of the log's tail no longer fitted. `alter --retention` then got `busy` on every try, so vacuum had nothing to delete. Meanwhile the free room fell by 130 KiB in 20 s with no writer.

**Cause** An alteration waited for due checkpoints like any commit, and its ballast is far smaller than a fold. Each failed fold left its small runs behind.

**Fix** A change of the retention does not wait for checkpoints. Checkpoints, compactions, fills, indexing and packing that have found the store full rest while a ballast is given up, as unprompted takeovers do.

**Test** `FullStoreTest.aShorterRetentionDoesNotWaitForACheckpointThatHasNoRoom`.

**Cost** Such work begins again up to a minute after there is room. Commits that wait for a checkpoint still write it themselves.
