# A merge's commit without a key landed after its `conflict` for a missing result

Fixed. Broke C19.

**Found by** a review of the promises, which had excused it.

**How it showed.** A follower passed the commit on, and got `conflict`. Its call arrived again after the last result, and landed. So did a call that was held up
between coordinators while the client's repeat was refused elsewhere.

**Cause.** The rightful next try has the same bytes as a late copy, so the log did not keep that refusal.

**Fix.** The log keeps it, like every other conflict of a merge. So once a commit without a key has been refused, that merge needs a key. A complete merge still commits without one, and a repeat needs none.
Once the results are in, the refusal says so, and asks for a key. It stays a `conflict`. As a `bad_request` it would stop a polling program sooner, but the fault check failed on that, since a well-formed commit must not get it.

**Rejected.**

- Demanding a key of every merge's commit also breaks the programs that commit once, after the last result. All our fuzzers and checkers of merges are such, and some send no key.
- Looking for missing results at the receiving coordinator, as 0.4.0 did, stops only the copies that coordinators make.
- Another code, `unfinished`, was built in dcb58197 and undone. The copy still landed.
- Refusing only the requests that arrived before the refusal cannot see a delay in the network.

**Test.** `OneOutcomeTest.anEarlyCommitOfAMergeLeavesNoCallThatCouldLandLater` and `norDoesACopyThatReachesItsCoordinatorAfterTheLastResult`.

**Cost.** A program that polls by committing, without keys, must change. The refusal says how. One listing is saved.
