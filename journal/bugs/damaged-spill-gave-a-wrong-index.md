# A damaged spill gave an index that hid a file

Fixed. Shown by `verification/finds/core/03`. Breaks I1, R3 and F10.

**Found by** an independent model tester.

**How it showed.** One bit flipped in `--local-dir` while a large run's index was built. Plans at every coordinator then missed a file, and `verify` found nothing.

**Cause.** `Buckets` read its spilled records back unchecked, and the index sealed them under sound checksums.

**Fix.** Each spilled chunk has a checksum. A build that meets a wrong one fails, and is made again.

**Test.** `IndexTreeTest.aBuildWhoseSpillIsDamagedFails`.

**Cost.** Four bytes and a CRC for each chunk.
