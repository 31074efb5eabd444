# Behind a proxy, MinIO was not recognized, and a late delete took the next table's file

Fixed. A loss.

**Found by** a model tester.

**How it showed.** A relay put `nginx` into the `Server` header, and held one of vacuum's deletes. The store was emptied, and the table created and loaded again. The delete landed 7 to 12 s late, and took the committed file.

**Cause.** Deletes [expired](vacuum-went-on-in-the-next-folder.md) only on a server that called itself MinIO. Any other was believed to compare their ETags.

**Fix.** [The store's check tries such a delete](../testing-the-store.md), and deletes expire unless it leaves the object alone.

**Test.** `MinioLockTest.andIfItIsHeldUpAfterItsCheck` under three names, and `ServerWaysTest`.
