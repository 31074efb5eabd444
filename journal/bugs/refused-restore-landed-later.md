# A refused restore or alteration landed once its tag or column existed

Fixed. Broke the promise that a repeat gets the first copy's answer.

**Found by** an independent model tester (`verification/finds/core/60`).

**How it showed.** A keyed restore to an unknown tag got 404. The tag was made, and a commit was acknowledged. A held-up copy of the restore then undid that commit. Refused drops of a tag and of a column landed in the same way.

**Cause.** Only `conflict`, `version_expired` and `too_large` were stored, and no refusal that the receiving coordinator had found. A restore's receipt was also under the version that its tag stood for, so even a conflict was forgotten when the tag moved.

**Fix.** The `not_found` and `bad_request` of a keyed restore or alteration are stored too. A restore's refusal gets a receipt under its text, whichever process found the reason.

**Commits** [followed later](unfit-commit-landed-later.md).

**Test.** `OneOutcomeTest.aRestoreOrAlterationStaysRefusedOnceWhatItNamesExists` and `aRestoreKeepsItsConflictThoughItsTagHasMoved`.

**Cost.** Such a refusal takes a slot, and trying anew takes another key. Format 4 has two more causes of refusal.
