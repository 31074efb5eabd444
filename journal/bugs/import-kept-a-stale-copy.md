# An import kept the copy of a path's earlier file

Fixed.

**Found by** an independent model tester, on MinIO.

**How it showed.** Delta removed `part-0.parquet`, and later added another file of that path and size. The import took the new entry. Once Delta had deleted the file, queries gave the first file's rows.

**Cause.** A [copy](delta-vacuum-after-import.md) of the right size counted as the file's own.

**Fix.** Their checksums are compared too, unless the copy was stored well after the file.

**Test.** `SpareCopiesTest.aPathThatDeltaUsesAgainIsCopiedAgain`.

**Cost.** An import that goes on after a kill reads the files that were copied in their first 15 minutes, and their copies. A new file of the same size that was given an old date is still missed.
