# `recover` used version numbers again

Fixed. Broke the promise to begin above the highest that can be found.

**Found by** an independent tester of the operator's tools.

**How it showed.** Recovering version 1 beside a backup of version 21 gave version 3.

**Cause.** Only the chosen image and the old table's readable log counted.

**Fix.** So do all manifests, the source's later slots, and the milestones of the source and of a dropped table.

**Test.** `RecoverySourcesTest.versionsGoOnAboveAllThatTheBackupsName` and the next.

**Cost.** None.
