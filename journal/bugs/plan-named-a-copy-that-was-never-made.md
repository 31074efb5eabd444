# A plan named a copy that was never made

Fixed.

**Found by** the author of [the copies](delta-vacuum-after-import.md), by reading, and shown on MinIO by an independent model tester.

**How it showed.** A table of 1,100 files was imported on S3. A commit added one more file of Delta's folder, with `root`, and Delta's log moved on. Queries then ended with `corrupt`, although the file was there.

**Cause.** Beyond one listing, a plan takes every file under the root for copied. Only an import makes copies.

**Fix.** At first such a commit left a note for each file without a copy. Those files were [still lost](file-under-the-root-had-no-spare.md), so now the commit is refused. Plans still heed the notes of earlier releases.

**Test.** `SpareCopiesTest.anEarlierReleasesTableKeepsItsSparesAndTheNextImportAddsThoseThatItLacks`.
