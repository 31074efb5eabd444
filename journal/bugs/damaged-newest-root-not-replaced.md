# A damaged newest root was not replaced after a takeover

Fixed. Breaks K3.

**Found by** an independent test, once, and then by reading.

**How it showed** With every root damaged, one coordinator logged its repair and another took over before the root was written. No
good root followed until the next regular checkpoint.

**Cause** The check of the newest root asked only whether it exists.

**Fix** It reads the root, past the cache, and writes a checkpoint if it is missing or damaged.

**Test** `MissedCheckpointsTest.aDamagedNewestRootIsReplaced`.

**Cost** A read in the place of a look-up, every 30 s for each table.
