# Fewer mechanisms

## The problem

A review of 0.4.0 (3f34d537) found little repeated text, but nine kinds of repeated mechanism. It guessed that merging them would save 4,000 lines.
The aim for 0.5.0 was to merge those that its work touched, and to leave the server no longer than before, new features apart.

**Four were merged. The aim for length was missed by 8,474 lines, or 8%,** even with all new designs for speed counted as features. None of the four saved lines.

## The nine overlaps

Lines are those of whole files, with comments and imports, at 3f34d537 and 9dcd9b0e. Which files belong to a row is a judgement, and a few count in two.

| Overlap | 0.4.0 | 0.5.0 | What became of it |
| --- | --- | --- | --- |
| Four lists of a proof's questions | 2,162 | 3,316 | [Merged](one-proof.md) into `TermProof`, for 91 more lines. The rest came with the sequencer's proofs, witnesses and the repair of slots |
| Eleven classes that find a sequencer dead | 1,338 | 1,931 | [Merged](failure-detector.md) into one detector for each peer and `SequencerState` for each table, for 173 more lines. Heirs and the probe of the store are new |
| Hedges above the scheduler's hedges | 895 | 1,126 | [Merged](one-proof.md). `SharedRead` hedges a proof's reads, and the scheduler all others, and the S3 client only repeats failures. Reads from members' disks have their own hedge, `LoanHedging` |
| A request's kind told by its nulls | 707 | 776 | [Merged](layout.md#one-kind-of-write) into a sealed `Write`. The old fields stay in `CommitMessage`, which 0.4.0 must read. The checks are still no list |
| Several keys for one write's repeats | 1,391 | 1,596 | Left, and a write can now search five |
| Formats 1 to 3 | 859 | 878 | Left. Format 4's steps have a package of their own |
| Upkeep's schedule | 1,563 | 1,603 | Left, with plainer names |
| Six caches on the local disk | 1,951 | 2,047 | Left |
| Budgets of memory | 983 | 1,029 | Left |

The review's guess was wrong because the merged classes shared questions, not text. A merge leaves fewer states, but each case that they handled still needs its lines.

## The server's length

`storage`, `format`, `planner`, `core`, `s3`, `server` and `api` had 103,535 lines in 995 files, and have 123,022 in 1,152.
Only new files are counted for a feature. What it added to older files is in the last row, so the miss is overstated by an amount that was not measured.

| | Lines | Mostly in |
| --- | --- | --- |
| **New features** | **4,559** | |
| Iceberg's real manifests | 2,170 | `server.iceberg.manifests` 1,814, `server.iceberg` 195, `upkeep.cleanup` 161 |
| Erasure | 1,539 | `upkeep.erasure` 712, `write.commit` 330, `upkeep.vacuum` 230, others 267 |
| Namespaces, comments and the cluster's status | 434 | `server.monitor` 146, `api` 124, others 164 |
| Statements from Python | 369 | `upkeep.job` 224, `server.routes` 128, others 17 |
| Entries' checksums | 47 | `run`, `api` |
| **New designs for speed and safety** | **6,454** | |
| Tenures, heirs and witnesses | 1,748 | `tenure` 1,014, `proof` 316, `cluster` 245, others 173 |
| Direct calls, pacing, spreading and listing on S3 | 1,758 | `s3` 1,343, `catalog` 214, `table` 133, others 68 |
| Batches, the write window, errands and the sequencer's proofs | 1,228 | `cluster` 457, `log.snapshot` 219, `sequence` 163, others 389 |
| A merge's folds and planned rows | 1,057 | `write.merge` 883, `plan` 104, others 70 |
| Copies and notes of slots | 663 | `log` 245, `proof` 192, `disk` 170, others 56 |
| **All else** | **8,474** | |
| New files that replace others, or were split from them | 2,286 | `cluster` 903, `write.commit` 448, `io` 312, others 623 |
| Deleted files | −1,401 | |
| Other new files, mostly fixes such as required files and the guards of Iceberg's readers | 1,940 | |
| Growth of the files that stayed | 5,649 | 573 are imports, since `core` was [split](layout.md) |

## What was deleted

| Gone | Its job is done by |
| --- | --- |
| `ReadProofs`, `SharedChecks`, `Marker` | `TermProof`, `SharedRead`, and tenures or `format4` |
| `Muteness`, `SequencerHealth`, `SequencerWatch`, `Succession`, `Witnesses` | `FailureDetector`, `SequencerState`, `LoneTakeover` |
| `SpareNotes`, `UnsparedAdds` | [one rule for spares](one-rule-for-spares.md) |
| JSqlParser and `LexerTables` | [a parser of our own](reading-sql.md) |
| `RunSets`, `SignedRead` | `RunIds`, and [direct calls](direct-calls.md) |
| Spark's `Coverage` | [one rule for overwrites](spark-overwrite-rule.md) |

A last pass changed no behaviour, and took out only 56 lines:

- **Unused members.** A scan of the compiled classes for members without a caller in the product found eleven to delete, and no class. The others serve tests, benchmarks, JSON or the client's users.
- **Repeated text.** A search for six alike lines found only lists of fields, records' copies and the two vectors of primitives. By eye: nine spellings of a CRC-32C are now `Crc32c`,
  eleven timers share one loop, and routes send a step's result through `answerIn` or `acknowledgeIn`.
- **Files with several jobs.** `Backup` went from 504 lines to 234, beside `DataPass` and `RunCopies`. `Committer` went from 666 to 555, beside `Alteration` and `Epochs`.
- **Names.** 41 class names occurred twice in 0.4.0, and 52 before this pass. 35 classes were renamed, which leaves 22. All but `SlowReads`, which came later, lie in different modules.
  `Itinerary`, `Rounds`, `Timetable` and `Sleep` are now `TablesToVisit`, `TableScheduler`, `DueQueue` and `IdleTables`.

The pass was not timed. On the paths of plans and commits it only moves code into static methods.

## What was left, and why

| Left | Why |
| --- | --- |
| One receipt for each key | Receipts are stored, some for good, and a cluster with 0.4.0 writes the old ones. A new kind would be searched beside the five |
| Converting formats 1 to 3 at the first takeover | A table that is only read has no takeover, and older versions and backups still need the readers |
| One queue for upkeep | Each kind of work has its own threads so that none waits for another. One queue needs such limits again, and new timings with many tables |
| One cache, and one tree of accounts | Every plan goes through both. That is a redesign with measurements, not a merge |
| `Ledger`'s rounds by hand, such as `tidy` | They list upkeep's jobs a second time, but the simulation and some 200 calls in tests need them without threads |
| `TableSeeder` in `core` | Only `synth` uses it, but it needs the package's insides |
| `Bucket`, `Head`, `Sequencer`, `Router` and `HttpPeers`, of 500 lines or more | Their behaviour was still changing when the pass was made |
