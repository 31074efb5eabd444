# A commit was acknowledged although the local disk had damaged its run

Fixed. Shown by `verification/finds/core/01`. Breaks B3 and F10.

**Found by** an independent model tester.

**How it showed.** On S3, one bit flipped in `--local-dir` during a commit of 30,000 files. The commit got its version, and every plan of it `corrupt`.

**Cause.** An object for S3 is gathered in a spill, which was sent without a checksum from before it reached the disk.

**Fix.** `SpilledUpload` sums what it is given, and compares the spill before and after sending it. A damaged object is deleted, and its work fails. That covers runs, results, indexes and key sets.

**Test.** `SpilledUploadTest`.

**Cost.** Each such object is read twice more from the local disk, usually from the page cache.
