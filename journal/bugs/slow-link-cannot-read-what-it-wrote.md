# On a slow link, a slot that was written could not be read back

Fixed. Listed as leads-store/07, and as 38 among the earlier caveats. Breaks F8 and B7.

**Found by** the independent test of the review's leads.

**How it showed** At 300 kB/s a schema of 1.9 MB was stored, and after a restart the table was `busy` every time. The other way
round, a read on a hung store took 24 s to fail.

**Cause** Every whole read had the deadlines of 64 KiB, and every listing those of a full page, doubled twice.

**Fix** After a first timeout, such a request is replaced by a small question: the object's size, or one key. If the store
answers, the request goes on with a deadline that fits. If not, it fails in 7 s at most instead of 16.

**Test** `S3FaultTest.aLargeObjectIsReadOverALinkAsSlowAsItCouldBeWrittenOver` and
`aSilentStoreIsNotWaitedForAsIfItWereSendingALongListing`.

**Cost** One more small request after a timeout. A slow whole read may still be sent several times side by side, which divides the
link.
