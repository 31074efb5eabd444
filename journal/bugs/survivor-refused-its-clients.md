# The last coordinator refused its clients

These causes are fixed. [The promise](failover-on-busy-coordinators.md) is still missed. Breaks F1.

**Found by** the check on MinIO with partitions, on quiet cores.

**How it showed** A client waited 8.49 s when two coordinators were paused 1.3 s after two had been cut off from the store. That run's record was not kept.
So the check's load was run under just these two faults in turn, with sampled stacks. Which of the causes below made the 8.49 s is not known.

A client that the last coordinator refuses goes on to wait for both frozen ones, so one refusal costs it 2 to 4 s.

| Cause | Evidence | Fix | Test |
| --- | --- | --- | --- |
| A coordinator without its store queued requests for the whole cut. Their clients had been served elsewhere, and it met them as a backlog of repeats | records | If another coordinator has the store, small requests that have queued for 0.5 s get `busy` | `HttpPeersTest.aCoordinatorWithoutItsStoreSendsItsQueueToAPeerThatHasIt`, `LaneTest` |
| Its lanes still counted as overloaded, and so refused requests after 1 s, which is less than a takeover takes | records | The usual limits hold for the first seconds of a peer's silence | `LaneTest.anOverloadedLaneRefusesNobodyEarlyWhileSheddingIsSuspended`; none for the trigger |
| A sequencer took itself for mute if a peer's ping said that its store was lost, even if it had long been deposed. It then declined takeovers for 2 s | logs | Any reply counts, and it reads the log first | `FailoverTest.aSequencerIsNotMuteBecauseWhoeverComplainsHasLostTheStore`, `aLateComplaintDoesNotKeepADeposedSequencerFromTakingOver` |
| A coordinator that woke deposed a sequencer that was working off the backlog | stacks; that it replied is inferred | One that replies while its log moves is not cut off | `aSequencerThatRepliesAndWritesIsNotCutOffThoughItsSlotsAreSlow` |
| A process that reached nobody refused writes until the log had stood still for 1.5 s | the code | It keeps them that long | `aDeposedSequencerKeepsAWriteUntilItHasOutlastedTwoFrozenMembers` |
| A roll call waited a second for members that had long been silent | stacks | They get 250 ms | `HttpPeersTest.aRollCallDoesNotWaitAgainForAPeerThatHasLongBeenSilent` |
| An answered ping did not lower a suspicion | the code | It does | `anyReplyToAPingEndsASuspicion` |

**Runs** Eight such pairs of faults, at a fifth of the check's rate and files, ran side by side on a busy machine, once each. The fixes were not timed one by one.

| Code | Waits over 3 s | Longest |
| --- | --- | --- |
| before | 22 of 1,424 | 8.3 s |
| after | 7 of 2,046 | 5.7 s |

At the full rate, with sampled stacks and a load average of over 100, no gain showed: the longest waits were 5.0 and 13.7 s before, and 11.6 s after.

**Cost** A coordinator that has lost its store, or has just woken, answers `busy` where it used to let requests wait. A member that returns during a roll call has less time to answer it.
