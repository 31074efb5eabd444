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

The last result is answered about 0.7 s sooner, and the commit takes 0.4 s longer, probably because the members are further behind. What remains is within the noise, so it is not merged
until it has been timed with a store that has cores to spare. The span from the first answer to the last, 3.3 s against 2.1, had suggested more. But the first answer comes later, since writes queue behind fetches.

Without it, the commit reads the results in 0.05 to 0.07 s, fetches the last ones in 0.24, passes over 1M adds in 0.26 to 0.31, hands them to the sequencer in 0.15, and waits 0.004 for indexes.

## Designed, not built

- **One PUT in turn for a result.** Today there are a look, the marks, the result and its witness. The witness cannot go beside the result: after a crash between the two it would report a loss.
  It could be a full copy, if a lone copy repaired the result and the loser of a race wrote none. Runs that are named after their merge and task need no marks, but every coordinator must first refuse such names in other commits.
- **Few runs.** A run's parts must follow each other by path, and tasks' adds may lie anywhere. Removes do follow each other, so they could become the parts of one run, if a manifest could name other runs' objects.
  Adds need a real merge. A member would fold each fixed group of 16 tasks once all have results, and store its indexes, which leaves 19 runs that are indexed once. A fold is derived from results that never change,
  so a repeated result or a second folder changes nothing, and cleanup takes it with the merge. The commit takes the folds that exist and the other results as they are, and never waits for one.
  Its entry fixes the order of the adds, which streams count, so no fold may replace a run of that entry later.
- **A warm first merge.** The compiler takes 12 more core-seconds during a first merge than in a calm period. A rehearsal at start-up would have to yield to clients, as that of plans does.
