# The feed from the version just before a recovery gave all files as new

Fixed. Broke the promise that earlier versions answer 410.

**Found by** an independent tester of the operator's tools.

**How it showed.** `changes?from=2` on a table recovered as version 3 listed every file.

**Cause.** The feed needed only the commit after `from`.

**Fix.** It refuses if that commit's slot holds a `recover` entry.

**Test.** `BackupCommandsTest.aRecoveryEndsTheFeedAndNoCommandLeavesATablesFolderInDoubt`.

**Cost.** None.
