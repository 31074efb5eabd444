# A late copy of an opening reopened a merge by a key set

Fixed. Broke M2 and M3. It came with [another fix](merge-by-a-key-set-opened-again.md), and was never released.

**Found by** an independent model tester of that fix, by reading. The test below reproduced it.

**How it showed.** A follower's call to open a merge reached the sequencer again after that merge had ended. Without a key the merge opened again, with its old results.
With a key the caller got `bad_request`, with "Nothing was written".

**Cause.** An opening's receipt lies under its attempt. The sequencer looked under the merge's id, which differs once the key set is older than the plan.

**Fix.** It looks under the attempt, as the only other reader of those receipts does.

**Test.** `KeySetMergesTest.aLateCopyOfAnOpeningFindsTheMergeThatEnded`.

**Cost.** None.
