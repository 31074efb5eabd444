# A merge that was skipped for its epoch was called committed

Fixed.

**Found by** a model tester.

**How it showed.** After the skip, `GET` showed the merge as a stranger's version, and a commit without the epoch was answered with that version. Nothing had landed.

**Cause.** A skip leaves a receipt under the merge's key, and its version was taken whatever the outcome.

**Fix.** Such a merge has ended without a version: `GET` and a commit without an epoch give `not_found`, and `DELETE` succeeds. A repeat with the epoch is still told `skipped`.

**Test.** `MergeRulesTest.aMergeWhoseEpochIsSkippedEndsAndNeverTakesEffect`.

**Cost.** None.
