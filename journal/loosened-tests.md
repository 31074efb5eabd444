# Tests that were loosened

A design review listed the tests that had become less strict since 307fced9. A checker who wrote none of the changes judged them, by reading unless a run is named.

| Change | Verdict |
| --- | --- |
| Five expected failures went while their bugs were open | Each has tests again: `CopiesTest` (J2), `UnfinishedCopyTest` (J6), `OnlyClockTest` (J9), `OneOutcomeTest` (J12) and `MinioLockTest` (J40) |
| The fault check excuses four more failures | As strict. A failed merge now excuses "Packed nothing" only until a listing shows it gone. The other three need their own message and a harm that the check did, and the rows are still judged |
| The simulated remote store takes nothing back | Right for S3. A file server that does is left to `PipelineRacesTest` |
| The referee drops unsettled slots, accepts returned objects and expires by the auditor's clock | As strict. Such slots are not in the log yet, any object but a root must return byte for byte, and the auditor's time does pass |
| `KeyIndexTest`'s spill cap doubled | Restored to 8 MiB in five cases. Run with 8 MiB, the sixth is rightly refused: sorting one input spills more than that, before any merge. The same commit had made sorts leave memory to others |
| `IngestTest` has shorter rounds and fewer checkpoints | Weaker: a kill less often met one of Flink's commits. Restored to rounds of 20 s and a checkpoint every 500 ms |
| The clock stops in the test of 300 uploads | As strict on memory and deadlock. It no longer bounds a wait; `MemoryBudgetTest` shows that one ends |
| `ColumnIndexTest` has 120,000 rows | Moot: both tests went in 0f52fd75, which stored indexes beside their runs |
| A remote read makes 8 requests, now 10 | As strict. The count is exact and the round trip is still one. It is the cost of fixes |

## Changes since 70efe6d1

| Change | Verdict |
| --- | --- |
| `Harms` | Stricter: it finds a backup at work again |
| `Commands` repeats a recovery with `--discard` | Sound. Both runs are judged |
| `RunRules` | Could blame a right run: a repeat that the table's first commit stops while it copies. Mended; `RecoveryRulesTest.aRepeatMayBeStoppedByACommitThatCameWhileItCopied`. It also excused a repeat's `conflict` on a table that had no commit. Mended; `aRepeatIsNotStoppedByACommitThatWasNotYetSent` |
| `RowRules` | Could blame a right run: a paused coordinator may open a killed command's merge over 10 s later. Mended; `RowRulesTest.aPausedCoordinatorMayOpenAKilledCommandsMergeMuchLater` |
| `ChangedTablesExportTest` | Sound. "Refused" is any error of delta-rs, but other cases show that the same script reads an open export |
| `HeldUpVacuum` | Stricter: the held-up batch always has all three files |
| `VerifyBesideVacuumTest` | Run without its fix, it fails because verify calls the vacuumed file missing |

A second checker, who wrote none of these changes, read them against 70efe6d1.

| Change | Verdict |
| --- | --- |
| `FeedRacesTest` | As strict. A read's requests are still listed exactly, now with the end record. Losing the milestones leaves the last slot unconfirmed, as it was when these races were written |
| `PipelineRacesTest` | As strict. No assertion changed. One test loses the milestones for the same reason, and one pauses at the end record, which is now the first step that stops a sequencer |
| `TakeoverRacesTest` | As strict. The same pause moved, a method was renamed, and one race is new |
| `LocalCommand` | As strict. It only gained `--vectors` |
| `RowLoad` | As strict. The load without vectors is the same, and listings of merges are now recorded |
| `PromisesTest` | Stricter. The first run has the same options and assertions, and a second has keys and vectors |
| `RowRules` | Stricter. A failed merge excused "Packed nothing" for good, and now only until a listing shows it gone. A path that is added again is no longer excused by its earlier removal |
| `RunRules` | Was looser: a commit that no feed had shown excused a recovery's `conflict`, whatever its version. Now an append's version must be later, and no later read may have found the table short of it. `RecoveryRulesTest.anUnseenAppendStopsARepeatOnlyIfItsVersionIsLater` and `anUnansweredCommitStopsNoRepeatOnceAReadShowsThatItHadNotLanded` fail without that |

## Changes since 3f34d537

A model reviewer, which wrote none of these changes, read them.

| Change | Verdict |
| --- | --- |
| `TakeoverRacesTest` runs in both formats | One case was looser. It had asked that the marker be gone before the fence, and then only that somebody had set out to end the term, which one of two records satisfies. It now asks for both records, and no marker, before the log is read and before the fence. The rest is as strict, and the case of a term that never led is stricter |
| `FeedRacesTest`, in 385cf955 | Looser, and it hid [a stale read](bugs/read-rested-on-the-sequencers-clock.md). Restored. In format 5, the store that takes no writes and is still read is again a full one |
| 828f9834, `erase` rewrites every file with a vector | Sound. A file that is too large to be packed is taken only because its plan has no statistics, which no test showed; `EraseTest.alsoFromAFileThatIsTooLargeToBePacked` does. By reading: if commits come steadily and the retention is shorter than one pass, history cannot rule a restore out, so `erase` ends with `conflict` and blames restores. It never reports a false success |
| 6447cb66, the model accepts an error of Delta on Spark | The error is Spark's, and gives no wrong row. But it was accepted for any read after any widening, and no test held the known issue. It now needs a number in a filter on a decimal, and `ChangedTablesExportTest` has an expected failure |

Another model reviewer, which wrote none of them, read every change to an existing test from dd3b8fbe to 9dcd9b0e. Only the first row became weaker. No fault test's limits, timing, workload or seed changed.

| Change | Verdict |
| --- | --- |
| 8dd57881, the model accepts two refusals | Weaker, for errors only: no wrong row can pass. Polars may now fail on a `byte` or `short` column after any append through Iceberg, which is a known issue. PyIceberg's refusal must name a column that the filter negates, but the model does not check that a file lacks it |
| 9d439150, `TakeoverRacesTest` and the model's Delta on Spark | Stricter, as the table above says |
| 28b92567, `FeedRacesTest` | One case is stricter. In format 5 the other now reads a store that says it is full, where any failure of a create would do. That follows the product, and a new case covers the other failures |
| 6a8370e0, `FolderImportTest` | Stricter: it also reads by the plan from before the replacement. It no longer asks that plans name the originals, which they no longer do |
| 9e2007c5, the script of a killed delete | The same assertion. Its two days now pass for the uptime too, as the promise on directories requires |
| `TutorialTest` | Stricter: it runs the README's commands too |
| `Bench`, `SharedDisksTest`, the benchmark's `slow` | As strict. What is new is off for the earlier cases, and `slow` has the same times |
| `DigestTest`, `AppendTest`, `MembersTest`, `ManyTablesTest`, and the tests of runs | As strict. Only names and calls changed. Of cb9f2973, only the changed words were compared |
| `SlotCopiesTest` | Changed and changed back |

## The model test

It excuses an error only by its text, and compares whole reads exactly. But a pass shows less than it seems to:

- A change excuses refusals at every later version.
- One right answer is enough for a reader, and the first round comes after two steps. So PyIceberg, delta-rs and Polars may be refused in most rounds.
- The build's two seeds have no null partition.

## The last changes before 0.5.0

A model reviewer that wrote none of them read these, and ran nothing.

| Change | Verdict |
| --- | --- |
| ee1d8584, a listing before any coordinator runs | As strict |
| 27a2da15, another function is mocked | Stricter: two kinds of error in place of any |
| 1e1c1da7, the model accepts Trino's "Error processing metadata" beside a null partition | Weaker: that message could hide a broken manifest. **Taken back**, so long runs of the model can fail on this [quirk](../docs/manifests.md#appendix-quirks) |
| 8dd57881, the model accepts two refusals that the product announces | Weaker, and kept. It hides no wrong row, but does not check that PyIceberg's refusal has its cause, or that the export warned |
| The [replaced outside scripts](old-bugs-at-0.5.0.md) | Three are as strict. `engines/12` accepts its refusal under the control too. Of the two new ones, one does not check that its fault hit, and one accepts any status 500 |
