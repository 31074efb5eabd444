# Checking the pipeline and the marker

The [argument](../docs/protocols.md) for overlapping slots and the marker was checked by someone who had not written it. Its
core held: no interleaving was found in which an acknowledged commit is lost, two terms lead, or a leader is deposed with its
marker in place. The flaws were in older code that assumed that every slot is true, or that every landed slot is served.

## What was wrong

| Flaw | Found by | Remedy |
| --- | --- | --- |
| The summary of a table that is not open missed a single new slot, so a dropped table stayed listed | reading every caller of a method whose meaning had changed | it lists the next slot |
| A root can lie at a void slot. As the floor, that slot passed for true, and a retained version was called expired | reading | such a root is never the floor |
| Behind a lost drop, a void create has version 0. The search assumed that a void slot's version is only ever too high, and called a commit missing | reading | creates and drops wait until nothing is in flight |
| A damaged slot stopped cleanup for good, if a slot that overlapped it released runs | reading | that slot counts as void |
| A repeated restore got `version_expired` while its first copy had landed unconfirmed | the simulation, once in 737 seeds | only the sequencer refuses it |
| A running sequencer of release 0.1 kept its table, and new coordinators answered every write with `outcome_unknown` | real processes | a fence records its format, and the first write deposes an older one |
| Each lost marker ended the term's compactions, and one reader without a feed could cause that every second | reading | upkeep outlives a term, and renewals back off |
| A command whose delete of the marker merely failed served an unconfirmed slot | reading | only a denied delete is passed over |

Two things are left. The marker of a takeover that crashed stays in `terms/`, at a few bytes each. A command that may not
delete can see a version a moment before coordinators do; the alternative is that it cannot read an idle table at all.

## Guards and their tests

Each guard was taken out by itself, and the forced races were run. At first 25 of 45 removals broke none of them. The
most surprising was the successor's deletion of the marker: every test's successor had probed first, and so deleted it as a
reader. For the same reason the test of a late fence no longer reached the feed. Now each removal breaks the test beside it.
The tests are in `PipelineRacesTest` (P), `TakeoverRacesTest` (T), `FeedRacesTest` (F), `TermProofTest` (M) and `HedgedCreateTest` (H).

| Trap | Guard | Test |
| --- | --- | --- |
| Void slots and gaps | replay and searches skip a void slot | P `slotsBehindAFenceAreVoid…` |
| | history skips it; a blind fence is dated by the last true slot | T `versionsAreFoundByNumberAndByTime…` |
| | cleanup ignores what it released | P `cleanupReleasesNothing…` |
| | it is never the floor, and never holds a create | P `aVoidSlotNeverBecomes…`, `aTableCreatedBehindALostDrop…` |
| | eight fences, and at most eight slots in flight | T `theFencesReach…`, `noMoreSlotsAreInFlight…` |
| | a process without a marker fences as widely | P `aSlotThatIsStillOnItsWay…` |
| | no rival's fence among the last eight | T `whoeverSawARivalsFenceLast…` |
| | slots are confirmed in order, and none behind a lost one | P `aSlotThatOvertakesAnother…`, T `aSlotThatWasWrittenBehindALostOne…` |
| | a probe syncs the unconfirmed slots | P `aProbeMakesEverySlotInFlightDurable…` |
| | a gap is no damage, but a confirmed hole is | P `aSlotThatOvertakesAnother…`, `aMissingSlotThatALaterOneConfirms…` |
| Chasing a pipeline | one slot in flight without a marker | P `aSequencerWithoutItsMarker…` |
| | further rounds of fences | P `aSuccessorCatchesUp…` |
| Hedged creates | a twin, or a resend, compares the bytes | H `aTwinThatMeetsTheFirstCopy…`, P `aResendThatMeetsItsOwnBytes…` |
| | hedges have a budget | `IoSchedulingTest.aStoreThatOnlyFails…` |
| | a marker is neither hedged nor sent again | H `aCreateThatMustNotBeRepeated…`, F `aMarkerThatMayStillLandLate…` |
| Probes ahead of the sequencer | a probe deletes the marker | F `aSlotThatAProbeServed…` |
| | unless the sequencer or a later slot confirms that very slot | F `aCoordinatorThatOpensTheTableAhead…`, `aLaterSlotThatOverlaps…` |
| | a look and a rebuild obey the same rule | F `aLookBeforeATakeover…`, `aRebuildLeavesNoUnconfirmedSlot…` |
| | a read waits for its proof, and catches up | F `aPlanThatRanAhead…`, `aFollowerThatCleanupHasPassed…` |
| | a proof is a later read of the same term's marker | M `aReadThatBeganBefore…`, `theMarkerOfAnotherTerm…` |
| | a successor, and a sequencer that resigns, delete the marker | T `aSuccessorDeletesTheMarker…`, F `aSequencerThatResigns…` |
| | the feed answers for one term, with its last confirmed slot | T `aTermThatNeverLed…`, F `aCommitThatARebuildKeptOut…` |
| | a follower takes only that term's slots | T `lateFencesThatFillAWholeGap…` |
| Decisions on drafts | a refusal waits for the slots before it, and reads the next | P `aRefusalThatRestsOnASlotInFlight…`, T `aDeposedSequencerPassesNoRefusalOn` |
| | a draft is hidden from reads and checkpoints | P `aSlotThatOvertakesAnother…` |
| | a check that reads the log waits for an empty pipeline | P `aCommitWhoseCheckReadsTheLog…`, `aProposalThatOpensItsSlot…` |
| | nothing is drafted on a slot in doubt | `LogRacesTest.aWriteThatTimedOut…` |
| An older coordinator | fences have format 2, and an older sequencer is deposed | T `everyFenceHasAFormat…`, `aSequencerOfAnOlderFormat…` |

## The simulation

It had left 2 slots void in 240 seeds, and wrote a takeover's fences one after another. Now fences go side by side, and two
seeds in five have slots that take tens or hundreds of milliseconds, bursts of writers and readers, and takeovers aimed at a slot that is held up.
The first 108 seeds reach 89 void slots, 931 fences among a rival's and 102 behind a slot that the old sequencer won. A seed
takes about 39,000 steps, where it took 25,000.

The freshness rule had been loosened, rightly, to leave out slots that have landed unconfirmed. But it then rested on what the
coordinators' own status said, and missed other processes. It now also counts each version that anyone was served, and every
durable slot from the moment that its term's marker is gone.

Three of the first four failures were mistakes in the new parts of the simulation. Processes that are no coordinators outlived a power cut, with
slots in their caches that it had taken back. And the audit, which reads a copy of the store, counted as having served its version.
The first shows an assumption of the directory store: a file that another machine has seen is not taken back while that machine runs.

`ThreadedPipelineTest` made 30,000 commits from 24 threads through constant takeovers, with no lost wake-up or stale read.

## Real processes

Two coordinators of f3ecdf3 wrote a table with 30 versions, keys, epochs and a merge with one of three results, and were killed.
On a directory and on MinIO, new coordinators gave the same plans, commits, history and tasks, knew every key and epoch,
and committed the merge. Then two old and two new coordinators took commits and reads on one table at once, with and without a
pause of the old sequencer. The old ones refused the table from the first new write on, and named the remedy. Of 1,371
acknowledged commits none was lost or repeated, and no read went backwards.
