# Finding races by simulation

## The problem

The promises are about orders of events that real processes almost never produce: a coordinator that stands still
between two store calls while cleanup passes it, or two repairs at once. Three kinds of test cover them.

| test | reaches | cannot reach |
| --- | --- | --- |
| `SimulationTest`: a seeded cluster, one thread at a time | combinations that nobody thought of | long chains of rare events; races between two yield points |
| `*RacesTest`, `SharedProbeTest`: one forced order each | any chain, however unlikely | only what somebody thought of |
| `CrashAtEveryStepTest`: eight kinds of work, cut off at every store step | every prefix of one job | two jobs at once |

## How the simulation is built

- Real `Ledger`s run on real threads, and a scheduler in simulated time lets one run at a time. They yield at every
  store step, lock, sleep and call. The core needed no change for this.
- The order of commits is read from slots as they become durable, and a plain map says what each does. Every attempt
  has an author of its own, so "a refused request wrote nothing" can be checked, also for a copy that lands much later.
  Judging only what clients hear would need a search over orders, and would miss answers that were lost on the way.
- Hours pass in leaps of all clocks, so a pause of a few seconds can outlast retention and cleanup's horizon.
- Each seed leaves about half of the kinds of fault out, so that some work gets done.

Seeds 1 to 10,000 pass after the last fix, in 326 s on eight busy cores. They hold 173M steps, 838,343 commits,
43,714 answered merge commits, 703,527 checked plans, 107,321 takeovers, 43,221 cleanups, 13,903 repairs and 372,476
deleted data files. In 1,370 of them damage went unread until cleanup had passed it. There `corrupt` is a right answer
and progress is not demanded; wrong answers still fail. Seeds 10,001 to 20,000, which had not been run before, pass on
`1e2e4e7`.

## Bugs

| # | bug | found by | fix |
| --- | --- | --- | --- |
| 1 | A forwarded commit was held up, its sender took over and answered `conflict`, and the first copy landed once its receiver led again. A held-up opening revived an abandoned merge | reading, then a forced order | a forwarded request is valid in one term only |
| 2 | A create landed, its reply was lost, and cleanup freed the slot. The sequencer took that for a lost race and committed again | reading, then a forced order | a loss below the floor is `outcome_unknown` |
| 3 | A root that was visible but not synced became the floor. A power cut then took the oldest root | seed 177 | cleanup syncs it first |
| 4 | In a directory, a listing could miss both the old floor and the new one, and so report none | reading, then a test on real files | a listing starts again when an entry vanishes |
| 5 | A repair revived the receipt of an expired key that had been used again. With two receipts for one key, every later checkpoint failed | seed 3580, by the check of progress | the newest use counts |
| 6 | A repeated restore, or a repeat with a `readVersion`, got `version_expired` instead of its version | seed 60; the second by reading | the key comes before expiry |
| 7 | History, leases and other reads that cleanup overtook said `corrupt` | seeds 83, 1574 | every read starts over if the floor has moved |
| 8 | The floor's own version counted as readable after its commit was gone | seed 594, and a forced order | the oldest version is the one after it |
| 9 | Merge calls and vacuum's dry run did not fall back past damage | seeds 44, 7 | they do |
| 10 | An older version was read from a cached state that held the damaged run | seed 3 | the known damage is part of the cache's key |
| 11 | Another coordinator's repair, or a merge's check built during a fallback, brought a damaged run back, and meeting it twice was final | seeds 468, 2698 | two fallbacks, counted anew after each repair |
| 12 | The sequencer read a paused vacuum's deleted claim before checking its age | seed 3119 | age first |
| 13 | A repair below a floor that was announced but never raised was retried for ever | reading; no test | raise the floor and load again |
| 14 | A merge's check could be used by two threads after its commit timed out | reading; no test | drop it after `outcome_unknown` |
| 15 | Indexing ahead of a commit could fail the commit on a run that cleanup had deleted | reading; no test | indexing passes over it |

Seeds are those of the simulation as it was then. Two failures (3250, 3439) were the test's own. Its helper for stored
commits read its runs back, which a real large commit does not, and so met their deletion outside the product. It now
writes as the product does, and the checks are unchanged.

## Guards

Each guard was taken out alone. Every test below then failed. The last column is the first of the 100 quick seeds that
failed too.

| trap | guard taken out | test | seed |
| --- | --- | --- | --- |
| 1 | `Sequencer.settleDoubt` resends | `aWriteThatTimedOutIsUnknownUntilItsSlotIsSettled` | none |
| 1 | a timeout is `outcome_unknown` | the same | 49 |
| 1 | `Log.fill` syncs its own earlier write | `aResendThatMeetsItsOwnWriteSyncsItBeforeAcknowledging` | 9 |
| 1 | a loss below the floor is unknown | `aResendWhoseSlotCleanupHasFreedIsNotTakenForALostRace` | none |
| 2 | `Sweep` keeps fences | `aDeposedSequencerRunsIntoTheFenceHoweverLongItWasPaused` | 3 |
| 2 | `Head.follow` reads the floor | `aFollowerDoesNotTakeAFreedSlotForTheEndOfTheLog`, `aFenceInAFreedSlotGivesNoLead` | 77 |
| 2 | the floor rises before deleting | `theFloorRisesBeforeAnySlotIsFreed` | 8 |
| 3 | `Replay.toEnd` syncs | `aVersionThatWasServedSurvivesAPowerCut` | 1 |
| 3 | `Cleaner` syncs the floor's root | `aRootIsMadeDurableBeforeItBecomesTheFloor` | 65 |
| 4 | a sequencer probes before it reads | `aDeposedSequencerPlansFromTheNewestVersion` | 3 |
| 4 | …and before it refuses | `aDeposedSequencerRefusesNothingFromItsOldState` | none |
| 4 | a probe serves only earlier requests | `aReadNeverSharesAProbeThatBeganBeforeIt` | 22 |
| 5 | the key comes before conflicts | `aRepeatedRemoveGetsItsVersionThoughItsPathIsDead` | 1 |
| 5 | …and before expiry | `aRepeatGetsItsVersionThoughWhatItReadHasExpired` | none |
| 5 | minted keys count | `aCommitWithoutAKeyThatIsForwardedAcrossATakeoverAppearsOnce` | 13 |
| 5 | a forwarded request has one term | `aForwardedCopyOfARefusedCommitCannotLandInALaterTerm` | none |
| 6 | `Rewrite` carries dead rows over | `aFileThatIsRemovedDuringACompactionStaysRemoved` | 1 |
| 6 | `PathSet` asks new runs | `aCommitFindsItsRowsAgainWhenCompactionMovesThem` | 2 |
| 7 | `Committer` checks the horizon | `aCommitWhoseRunsCleanupMayHaveDeletedIsRefused` | none |
| 7 | `Adoption` does | `aCompactionWhoseOutputCleanupIsDeletingIsNotAdopted` | none |
| 7 | `Claims` does, before reading | `aClaimWhoseRunCleanupHasDeletedIsRefusedAndNotCorrupt` | none |
| 7 | an overtaken read starts over | `aReadThatCleanupOvertakesIsExpiredAndNotCorrupt` | none |
| 8 | `History` passes over roots that name damage | `aDamagedRunThatSeveralRootsNameIsRebuiltFromTheLog` | 3 |
| 8 | two roots stay after the floor | `cleanupLeavesAWayAroundTheNewestTwoRoots` | none |
| 9 | cached versions are keyed by table | `cachedVersionsOfADroppedTableAreNotServedForItsSuccessor` | none |
| 9 | cached slots are keyed by log | `aCacheFromBeforeTheStoreWasRestoredFromABackupIsNotUsed` | none |
| 10 | a rewrite leaves dead rows out | `neitherCompactionNorTheEndOfItsRemovalRecordBringsAFileBack` | 1 |
| 11 | `DeadFiles` spares later removals | `onlyAPathsLatestRemovalCounts` | none |
| 11 | the sequencer checks a claim again | `aPathThatComesBackBeforeTheClaimIsSpared` | 14 |
| 11 | a claimed path is refused | `aClaimedPathCannotBeAddedUntilItsFileIsGone` | 5 |
| 11 | a shared claim stays | `aPathStaysClaimedWhileAVacuumThatWasOvertakenMayStillDeleteIt` | 58 |
| 12 | a merge must be open to commit | `aCommitThatAnAbandonmentOvertakesWritesNothing` | 22 |
| 12 | a committed merge cannot be abandoned | `anAbandonmentThatACommitOvertakesIsAConflict` | 1 |
| 12 | a result is created only if absent | `aResultThatAnotherOvertakesDoesNotCount` | 1 |

The quick seeds notice 21 of these 34, so they do not replace the forced orders. Three of the tests passed without their
guard as first written: a start-up check had probed for the read, two histories happened to hold the same commits, and a
late result came too late to matter. Trap 9's copies on the local disk are tested in `ColumnIndexTest` and in the S3
module; those guards were not taken out.

## Left open

- A handle that is committed under a second key, after compaction has released its runs, is accepted. If the floor then
  stops between the release and the second commit, cleanup deletes runs that are in use. Noticing it would take a search
  of the log since the handle was written, for every large commit.
- A request that is held up for longer than keys are kept can be applied twice.
- The simulation has no dropped tables, no compactions by workers (they start at 300,000 rows), no eviction from the
  cache, and no file server that loses unsynced links while coordinators live on. It does not time takeovers.

## A handle that is committed twice

The simulation's review left one way to lose data: a handle committed again under a second key, after compaction had
released its runs, was accepted, and cleanup would then delete runs in use. Refusing every second offer would break a
retry after a conflict. A list of released runs in the root grows by thousands an hour. Searching the log from the slot at
which the run was written is right, but reads an hour of log for an hour's Spark job. So the first offer of a run leaves a
mark with the table's version, and every offer searches from that mark (`SingleUse`).

With that and the later changes to takeover, seeds 1 to 10,000 pass again on `7693809`.
