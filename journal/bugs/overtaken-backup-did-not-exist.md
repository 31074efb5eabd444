# A backup that another overtook was confirmed, but did not exist

Fixed. Broke the promise that two at once do no harm.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/01`: "Version 1 is backed up", and `recover --version 1` found none.

**Cause.** To keep the later version the newest, it wrote no manifest.

**Fix.** It writes one, marked as overtaken.

**Test.** `BackupTest.ofTwoAtOnceTheLaterVersionIsTheBackupWhereverTheyOverlap`.

**Cost.** None.
