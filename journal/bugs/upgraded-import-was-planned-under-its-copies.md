# An upgraded import was planned under its copies

Fixed.

**Found by** an independent model tester, on MinIO.

**How it showed.** An earlier release had imported 1,100 files, and the import was run once more. Although Delta's folder was unchanged, plans then gave the copies as the `root` of 101 files.

**Cause.** Only a first import could begin [the note](delta-vacuum-after-import.md) that Delta has removed nothing. One that was killed just after its commit left none either.

**Fix.** Any import writes it if the table's whole history, of up to 100 commits, shows no removal.

**Test.** `SpareCopiesTest.aRepeatedImportMakesUpForTheNoteThatDeltaHasRemovedNothing`.

**Cost.** An import from S3 reads those commits.
