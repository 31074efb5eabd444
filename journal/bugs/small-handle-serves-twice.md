# A small handle served more than once

Fixed. Shown by `verification/finds/core/06`. Breaks C8.

**Found by** an independent model tester.

**How it showed.** A handle whose runs are inline, sent again with another key, made another version, and so brought a removed file back.

**Cause.** `Handles` gives inline runs new ids, and `SingleUse` marked only stored ones.

**Fix.** Inline runs are marked under the ids that they had in the handle, and the commit's entry keeps those ids. So the same search finds a second use, by a commit or a task, alone or joined with other runs.

**Rejected.** A receipt under the handle's hash covers only commits, and only during `keyRetention`.

**Test.** `OneOutcomeTest.aSmallHandleServesOnce` and `aSmallHandleIsUsedUpByATask`.

**Cost.** A small handle now costs what a large one does: a write to the store for each run, and for a commit the first place in a slot. Commits of lines pay nothing. Not timed.
