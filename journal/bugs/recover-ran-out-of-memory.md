# `recover` ran out of memory on files of 1 MiB

Fixed. Broke the bound of `--memory`.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/09`: `OutOfMemoryError` at 256 MiB.

**Cause.** Up to 32 threads each held three copies of a piece, which nothing counted.

**Fix.** Backup and recovery reserve those, and copy as many files at once as fit.

**Test.** `BackupTest.noMoreFilesAreCopiedAtOnceThanTheBudgetHolds`.

**Cost.** Fewer large files are copied at once in a small heap. Not timed.
