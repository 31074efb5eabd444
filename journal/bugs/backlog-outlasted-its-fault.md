# The backlog of a failover outlasted its fault

These causes are fixed. [The promise](failover-on-busy-coordinators.md) is still missed. Part of J38. Breaks F1.

**Found by** the author, in stacks and calls to the store that were sampled during the fault check on MinIO.

**How it showed** A successor mostly led within 1.5 s, but the cluster then answered about as many commits as arrived, so queues of 5 to 10 s lasted into the next fault.

| Cause | Fix | Test |
| --- | --- | --- |
| A write that had waited for 0.5 s took a place and a thread, at the follower and at the sequencer. Such writes held all places, so no new one was prepared meanwhile | It takes one when its peer misses a ping, or after 3 s | `HttpPeersTest.aWriteThatWaitsTakesAPlaceOnlyAfterThreeSeconds` |
| Each conflict held its place for a proof of the log, to see whether the columns had changed | Only the conflict that says so does | `BacklogTest.aConflictCostsTheFollowerNoCall` |
| A queued read began its proof only at its turn | A plan or a description rests on any proof that began after it arrived, as invariant 4 allows | `aReadRestsOnAProofThatBeganWhileItWaited`, `butNotOnOneThatBeganBeforeItArrivedAndEndedAfter` |
| A request for a free name listed its records six times | Three times | `aRequestForAFreeNameListsItsRecordsTwice`, which leaves out the admission |
| Each request for a closed table read the catalog, and took room that other tables needed | They share one reading | `requestsThatFindATableClosedShareOneReading` |
| A new process took a busy table for idle, so commits waited for checkpoints | A long tail counts as a sign too | `aNewProcessGivesATableWithALongTailRoomForMore` |
| A restarted coordinator rehearsed six plans at once, in a lane of eight, beside its clients | It pauses while clients ask for plans | `WarmUpTest` |

They were not timed one by one.

**Cost** A write to a store that hangs gets its `busy` or `outcome_unknown` up to 2.5 s later. A joining coordinator that gets four plans a second or more rehearses little.
