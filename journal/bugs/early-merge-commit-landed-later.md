# A merge's commit without a key landed after its `conflict` for a missing result

Fixed for the copies that coordinators make or hold. Open for one that a coordinator first takes up after the last result. Breaks C19.

**Found by** a review of the promises, which had excused it.

**How it showed.** A follower passed the commit on, and got `conflict`. Its call arrived again after the last result, and landed. So did a call that was held up
between coordinators while the client's repeat was refused elsewhere.

**Cause.** The log cannot keep that refusal, since the rightful next try has the same bytes.

**Fix.** The coordinator that receives such a request looks for missing results itself, and passes it on only once all exist. Every conflict that the sequencer gives now lasts.

**Still open.** The API promises 409 `conflict` while a result is missing, and a version for the same request afterwards. A copy that the network delivers late, or that
waits in a paused coordinator's queue, is that same request: the server gets the same bytes in the same order in both cases, so it cannot answer them differently.
Ledgerline's clients send a key. Others should too, or abandon the merge before they delete its files.

**Rejected.**

- Keeping the refusal, or demanding a key, stops every program that asks until the results are in.
- Another code, `unfinished`, was built in dcb58197 and undone. It made the promise true only in name: the copy still landed, and programs that wait for the documented `conflict` broke.
- Logging each early refusal, and refusing all requests that arrived before it, breaks workers that each commit after their own result: the last could be refused for another's early try.

**Second reading.** An independent model reviewer finds that the argument holds. The premise is the API's contract: a commit needs no key, gets 409 while a result is missing, and succeeds afterwards.
A model tester noted that demanding a key, or another code, would keep the promise. Both change that contract, and only the key stops the copy.

**Test.** `OneOutcomeTest.anEarlyCommitOfAMergeLeavesNoCallThatCouldLandLater`. `norDoesACopyThatReachesItsCoordinatorAfterTheLastResult` is expected to fail.

**Cost.** One more listing for a commit without a key that goes straight to the sequencer.
