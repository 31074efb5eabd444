# A plan named a copy that was never made

Fixed.

**Found by** the author of [the copies](delta-vacuum-after-import.md), by reading, and shown on MinIO by an independent model tester.

**How it showed.** A table of 1,100 files was imported on S3. A commit added one more file of Delta's folder, with `root`, and Delta's log moved on. Queries then ended with `corrupt`, although the file was there.

**Cause.** Beyond one listing, a plan takes every file under the root for copied. Only an import makes copies.

**Fix.** Such a commit first leaves a note for each file that has no copy, and plans give Delta's folder for those. The next import, even one that is refused, copies them and deletes the notes.

**Test.** `SpareCopiesTest.beyondOneListingAFileThatNoImportBroughtIsPlannedWhereItIs`.

**Cost.** On S3, a commit that adds files under the root, as a vector on an imported file does, looks for their copies. A plan that gives copies takes one more listing.
With over 1,000 notes, plans give Delta's folder for all later paths until the next import.
