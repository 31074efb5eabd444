# A recovery kept a refusal's reason past an erasure

**Found by** a model tester. A keyed commit was refused for a path that held the value, and the table was backed up and recovered. After `erase` had exited with 0, the object `prepared` in the log's folder still held that path.

**Cause** A recovery stores the backup's whole image there, with its receipts, and nothing deleted it.

**Fix** The erasure deletes it, which also serves tables that were recovered earlier. A repeat of the recovery's last call finds the catalog's record, and answers as before.

**Cost** Two small requests in each erasure.

**Test** `ErasureAfterRecoveryTest.theReasonOfARefusalGoesAndTheRecoveryStillKnowsThatItIsDone`.
