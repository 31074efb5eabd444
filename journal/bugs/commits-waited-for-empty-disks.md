# Commits waited for other coordinators' empty disks

This cause is fixed. The wait after [all disks are lost](failover-on-busy-coordinators.md#with-format-4) is open. Breaks F1.

**Found by** the author, in stacks that were sampled after all coordinators had been killed and wiped.

**How it showed** 31 of the sequencer's threads waited for its peers, which had nothing to lend.

**Cause** Each round of a look-up asked two members before the store, and gave each up to 100 ms. Processes that have just started need much of that to say no.

**Fix** A member that is not warm yet, and was late with an empty answer, is not asked on behalf of requests for 2 s.

**Test** `SharedCacheTest.aColdMemberThatWasSlowToSayThatItHasNothingIsNotWaitedForAgainAtOnce`.

**Cost** Meanwhile some ranges come from the store although that member has them. The 13 s on a distant store were not measured again.
