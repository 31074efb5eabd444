# Vacuum deleted a file that only shared its path with an imported one

Fixed. Broke the promise that vacuum touches no other file.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/10`: a copy of the Delta table in `STORE/t` was imported as `t`. After a `delete`, vacuum took the original's file.

**Cause.** The import took that folder, where vacuum looks for every removed path.

**Fix.** A table with a root gets its name's folder only if that holds no file at all.

**Test.** `OccupiedFoldersTest.unlessItHasARootWhoseFilesMayShareTheirPaths`.

**Cost.** None.
