# A merge's commit without a key landed after its `conflict` for a missing result

Fixed. Broke C19.

**Found by** a review of the promises, which had excused it.

**How it showed.** A follower passed the commit on, and got `conflict`. Its call arrived again after the last result, and landed. So did a copy that the network delivered late.

**Cause.** `conflict` tells a writer that it may delete its files. But the log cannot keep this refusal, since the rightful next try has the same bytes.

**Fix.** The coordinator that receives such a request looks for missing results itself, and passes it on only once all exist. Until then it answers 409 `unfinished`, which is no outcome.
A late copy of that request still commits the merge, as a repeat does. The reply says so, and that the merge must be abandoned before its files are deleted.
With a key, the answer is still `conflict`, and lasts.

**Rejected.**

- Keeping the refusal, or demanding a key, stops every program that asks until the results are in.
- Logging each early refusal, and refusing all requests that arrived before it, breaks workers that each commit after their own result: the last could be refused for another's early try.

**Test.** `OneOutcomeTest.anEarlyCommitOfAMergeLeavesNoCallThatCouldLandLater` and `aCommitOfAMergeIsToldConflictOnlyIfNoLateCopyCanLand`.
The second replaces an expected failure which demanded that the same bytes be refused after the last result, and so contradicted the first.

**Cost.** A new code, which a program meets only if it commits early without a key. The status is unchanged. One more listing for a commit without a key that goes straight to the sequencer.
