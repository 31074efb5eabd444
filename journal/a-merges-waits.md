# What a merge waits for

A merge of 2M + 2M files at 60M took 11 to 13 s on the distant store, of which plan and commit 5 to 7. It should take 6, and 1.5.

## The roofline

At today's costs each file needs 5.9 µs once: 12 core-seconds, or 1 s on three coordinators. Ten round trips must come in turn, or 0.4 s, and each
coordinator reads a third of 700 MB. So the coordinators' floor is about 2 s. This is calculated from a profile, not measured.

Twelve columns and slow workers hide most waits. A result of up to 1 MiB is fetched whole, and a member keeps up with 20 results a second.
So time a merge with all 40 columns and with `--burst`, which hands all results in at once.

## What changed

The first three were found with spans around each step, and timed on the release's code with these changes alone. Each figure is one run.

| Wait | Change | Before | After |
| --- | --- | --- | --- |
| An index build read the partition column from the store, while it held the keeper's one core | The fetch brings that column | A commit of 15.4 s; 10M files, distant, in a burst | 1.7 s, with the next two |
| The commit fetched results with no columns, and a copy kept only what its first fetch asked for | It asks for the indexed columns | Three GETs for each index build | None |
| The sequencer passed over the adds again, on one thread, to count revived paths | The first pass also asks the removal records, which every member now keeps | A commit of 1.61 s; 60M files, directory | 0.68 s |

A lost run of removal records must not stop a commit. The first draft of the third change would have refused the merge, so the pass is repeated without them.

## Tried: a lane for results that wait

A result holds one of seven places among the tasks for 150 to 220 ms, of which 28 are processor time. The commit "Let a merge's results wait for the store in a lane of their own"
fetches it before that turn and stores it afterwards, in a wider lane. It also lets a kept copy grow, fetches a small run's pieces side by side, and looks for a lost result beside the marks of use.

```sh
ledgerline bench job --profile distant --files 3M --merge-files 1M --merge-tasks 150 --burst --warm-up 20s --duration 24s --day-rate 0
```

Each coordinator had three cores. MinIO, the relay and the load shared three more on a busy machine, and MinIO's own p99 was 250 to 570 ms. Every answer was right.
The burst's start is estimated from the requests' phases. The runs are in their order.

| Seconds from the burst to | The first answer | The last | The acknowledgement | The commit alone | Small plans' p99, ms |
| --- | --- | --- | --- | --- | --- |
| Without | 1.00 | 4.45 | 5.72 | 1.24 | 324 |
| With | 1.84 | 4.07 | 5.58 | 1.50 | 429 |
| With | 1.54 | 3.62 | 5.39 | 1.74 | 448 |
| Without | 0.96 | 4.25 | 5.22 | 0.95 | 519 |
| With | 1.36 | 3.25 | 4.58 | 1.33 | 482 |

The last result is answered about 0.7 s sooner, and the commit takes 0.4 s longer, probably because the members are further behind. What remains is within the noise, so it was merged
only with the next step, which keeps the members from falling behind. The span from the first answer to the last, 3.3 s against 2.1, had suggested more. But the first answer comes later, since writes queue behind fetches.

Without it, the commit reads the results in 0.05 to 0.07 s, fetches the last ones in 0.24, passes over 1M adds in 0.26 to 0.31, hands them to the sequencer in 0.15, and waits 0.004 for indexes.

## Each piece of work once

The profiles of this part are by async-profiler, of single runs with 6M files and 40 columns. Their host took a quarter of the processors' time, so only their shares count.

| Core-seconds during a first merge of 2M files, before | Directory | Three coordinators, distant, in a burst |
| --- | --- | --- |
| The compiler, the collector and other threads | 10.5, of which compiling 7.7 | 50.7, in a window of 39 s |
| Checking results | 6.2 | 6.7 |
| Indexing them | 3.9 | 10.8 |
| The store's client | | 14.0, or 0.8 ms a ranged read |
| Reading tasks; looking removes up; the pass over the adds | 2.0; 1.7; 0.4 | 3.4; 1.0; 0.2 |

| Change | Why in this way |
| --- | --- |
| **The receiver stores a result's indexes as one object,** and the result names it. The others fetch it | A read in place of four builds, which took 11 ms. Asking the receiver would need a route, and a second way for when it is gone. Inside the result, they would make the commit read 48 MB |
| **The commit fetches or builds the indexes that are lacking** | It had polled for the keeper, and given up after 1.5 s without progress. The keeper's lock for one core is gone too |
| **A result waits for the store in a lane of its own** | As above. The look for a lost result, the marks and the indexes now go side by side |
| **Tasks take the rows that the plan found** | Each coordinator had fetched the statistics again, while its task held one of seven places. The rows take 0.5 MB. If one of their runs has been compacted, the task judges the files as before |
| **Queued tasks share a proof** | Plans already did |
| **A rehearsal**, 120 times, on copies of 14,000 of the table's own files | Made-up files would have other kinds of column, and the compiled code would be thrown away. It costs about 6 core-seconds and the compiler's, once |
| **[Folds](folded-results.md), and passing runs by their range** | |

At 60M files with 12 columns on the distant store, with three coordinators on four quiet cores each, one run of each:

| Seconds | `78b2bc69` | `aefceb1d`, with the first three changes, and other work on commits and proofs |
| --- | --- | --- |
| The merge | 10.3 | 6.3 |
| Its plan; its tasks; its commit | 1.0; 6.6; 2.5 | 1.1; 4.2; 0.9 |
| A task's mean wait for a place | 3.4 | 2.3 |
| Small plans' p99 meanwhile, ms | 117 | 92 |

The other changes were not timed by themselves.

### Wrong guesses

- **That cold code made the checks slow.** With the rehearsal they cost what they did without it, once both are scaled by the commits' cost in the same run. Their loops are compiled within the first second.
  What the rehearsal spares is the compiler's own time, about half of it in one pair of noisy runs. Its threads wait for no turn, so they take the core that is kept for plans.
  About half of the methods that are still compiled during a merge belong to other work.
- **That the benchmark's workers were the limit.** They need 15 to 20 core-seconds, half for making statistics up and half for the product's own writer. That is 9 s on three cores, and about one on twenty.
  They now upload each run in one request in place of three, and the report says when they were done.

[Bulk threads](bulk-threads.md) came next.

## Not built

- **One PUT in turn for a result.** There are three rounds: the marks, the result and its witness. None holds a place among the tasks, so only the last result's count, for about 0.1 s.
  The witness cannot go beside the result: after a crash between the two it would report a loss. Nor can it follow the answer, or a confirmed result could be replaced unnoticed.
  Runs that are named after their merge and task need no marks, but every coordinator must first refuse such names in other commits. The 600 marks cost 0.6 core-seconds.
- **A merge's commit without its lock.** Only a repeat of that commit waits for it, and would otherwise do the same work again. The sequencer's own following gives way.
- **A plan from the index.** A merge's plan reads the tiles of its columns from the store, for 0.6 to 0.8 s at 60M files, though the index is on the local disk.
  The planner charges all of a run's requests as 1,024 leaves, however many they are. Charging for each block would change ordinary plans too, and was not timed.
