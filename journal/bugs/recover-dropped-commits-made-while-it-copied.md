# `recover` from the served store dropped the commits that landed while it copied

Fixed. Broke the durability of commits.

**Found by** an independent tester of the operator's tools.

**How it showed.** Beside a steady writer, `recover t --from STORE --replace` succeeded without the last commits, and called their folder removable.

**Cause.** The seal only had to lie below the new first version. Nothing recorded that the old table was the source.

**Fix.** `Prepared` records it, and the seal is then conditional on the copied version. No command calls a folder removable.

**Test.** `ReplacedCommitsTest.aCommitAtAnyStepOutlivesACopyOfTheServedTableAndARepeat`.

**Cost.** Such a recovery gets `conflict` until the writers pause, and each refused run leaves its copy.
