# An earlier release's command deleted a committed update's files

Fixed. Listed as admin/25. Breaks B3.

**Found by** an independent model tester.

**How it showed.** An `update` was killed after its commit. Once its merge was forgotten, a `delete` of release 0.3 removed the update's live file.

**Cause.** The sweep looked for a forgotten merge's commit only among the labels that its own release writes. Any new or foreign label hid the commit.

**Fix.** The sweep reads every commit since the merge's read version, whatever its label, and leaves the files to vacuum if there are over 1,000. Lists are now named `stored-…`, which earlier releases do not act on.

**Test.** `MergeLeftoversTest.aForgottenMergesFilesStayWhateverTheCommitThatAddedThemIsCalled` and `earlierReleasesFindNoListToDeleteBy`.

**Cost.** After a conflict, a command reads up to 1,000 commits where it read only merges. Release 0.2 deletes a list that it does not know, which leaves a killed merge's useless files in the folder.
