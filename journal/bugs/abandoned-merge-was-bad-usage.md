# A command whose merge was abandoned exited as for bad usage

Fixed.

**Found by** an independent tester, as a lead.

**How it showed.** After `merges --abandon`, the running row command exited with 2.

**Cause.** One error served both for an operator's abandoning and for a worker's, which follows bad input.

**Fix.** Without a worker's complaint it is `not_found`, status 3, as it already was if the merge went just before its commit. A `conflict` would make the command start again.

**Test.** `RewriteTest.aCommandWhoseMergeIsAbandonedFindsItGoneAndDoesNotStartAgain`.

**Cost.** None.
