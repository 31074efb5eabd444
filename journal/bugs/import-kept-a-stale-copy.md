# An import kept the copy of a path's earlier file

Fixed.

**Found by** an independent model tester, on MinIO.

**How it showed.** Delta removed `part-0.parquet`, and later added another file of that path and size. The import took the new entry. Once Delta had deleted the file, queries gave the first file's rows.

**Cause.** A [copy](delta-vacuum-after-import.md) of the right size counted as the file's own.

**Fix.** Their checksums are compared too. The first fix skipped that if the copy was stored well after the file, and so missed a new file with an old date.

**Test.** `SpareCopiesTest.aPathThatDeltaUsesAgainIsCopiedAgain`, and `aPathThatDeltaUsesAgainIsCopiedAgainHoweverOldItsFile`.

**Cost.** An import that goes on after a kill, or must replay Delta's whole log, reads the copies that it finds, and their files.
