# `recover` accepted a copy whose catalog knew of later commits

Fixed. Broke the promise to check the copy.

**Found by** an independent tester of the operator's tools.

**How it showed.** A copy's milestone was at version 4 and its log ended at 2. `recover` succeeded.

**Cause.** The log was opened without its milestones.

**Fix.** `StoredLog.whole` compares the end with the milestone and the notices of loss, also if only the table's folder was given. The refusal offers `--version`.

**Test.** `RecoverySourcesTest.aCopyWhoseCatalogKnowsOfLaterCommitsGivesThemUpOnlyIfAsked`. `RecoverTest.aStoppedTableGoesOnFromWhatIsLeftOfItsOwnLog` had expected the silent loss, and now expects the refusal first.

**Cost.** Recovering a table that has lost its end takes `--version`.
