# A merge on an object store

A merge of 2M + 2M files should take 10 s on the distant and the narrow store, of which plan and commit 2 s, and plans and commits
should not notice it. On the distant store it took 26 s, and its commit 5.6 s.

All figures are single runs on a table of 3M files, of which the merge rewrote two thirds. Nothing here was measured at 60M.

```sh
./ledgerline bench job --profile distant --files 3M --merge-files 2000000 --warm-up 25s --duration 36s
```

The coordinators had four cores each. The load, MinIO and the relay shared six, and used about 65 core-seconds during a merge. So on this
rig the tasks cannot end in much under 11 s whatever the coordinators do, and some of each slow plan is the load generator being late.

## The floor

A result of 6,700 files is 2.3 MB, so the workers upload 690 MB and the coordinators read it back once to verify it. The two that did
not receive a result need its paths and its indexed columns, about a third of it. That is some 1,850 MB, or **9.3 s of the narrow
store's link**, before the plan and the commit. While each coordinator fetched whole results to index them, it was 2,800 MB, or 14 s.

The commit needs one round of GETs for the last results, one for their paths, a check for repeated paths, and one PUT.

## What changed

| step | before | now |
| --- | --- | --- |
| open | three proofs | one |
| reading a task | a proof, then the plan | side by side |
| a handle | a proof; each run's footer and then its body, in turn; a second proof; indexing; two marks in turn; the result | one proof beside the check; both runs fetched at once; indexing; then, in another lane, both marks at once and the result |
| other coordinators | the whole run into memory, three at a time, paced like upkeep | the paths and the indexed columns to disk, sixteen at a time, not paced |
| commit | the receiver read 300 results, fetched and merged 4M paths and looked them up; the sequencer read the results again | the sequencer has looked up all but the last 20 to 60 results, and merges only the 2M added paths |

| build | store | merge, s | plan | commit | small plans' p99, ms | commits' p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| at the start | distant | 26.2 | 0.70 | 5.61 | 342 | 394 |
| look-ups as results come in, overlapped steps; with a profiler running | distant | 26.0 | 0.37 | 1.77 | not kept | not kept |
| only indexed columns fetched; the benchmark's workers rehearse | distant | 15.0 | 0.35 | 2.24 | 138 | 215 |
| | narrow, two runs | 14.4, 14.3 | 0.17, 0.16 | 1.58, 2.27 | 108, 219 | 121, 119 |
| results not paced, longer rounds of fetches, only adds merged | distant | 13.2 | 0.24 | 0.82 | 117 | 231 |
| | narrow | 12.1 | 0.15 | 0.66 | 85 | 94 |
| a result's writes leave the lane of tasks | distant | 11.9 | 0.28 | 0.69 | 106 | 237 |
| before these changes, with the same load generator | directory | 6.3 | 0.12 | 1.47 | 77 | 54 |
| before the last change | directory | 6.6 | 0.11 | 0.45 | 109 | 97 |
| after all | directory | 5.7 | 0.12 | 0.68 | 73 | 64 |

The merge fills a third of these runs, and a thirtieth of the main job, so their p99 is roughly that of the merge's own seconds.
The rows do not isolate each change: some share a row, and other work on the store and the log landed between them. Much of the step
from 26 to 15 s is the benchmark's. Its workers had compiled their code during the merge, and held a turn on the cores through two uploads.
The last change did not shorten the tasks' queue (352 and 356 ms), so its gain is within the noise. It is meant for workers that are
quicker than this rig's: at 345 ms a result, six places on each of two coordinators need 8.6 s for 300 results.

With 256 MiB, on busy cores and under a light load, the merge completed with a commit of 1.2 s and a peak RSS of 238 MiB. With the
sequencer killed among the tasks of a merge of 1M files in the hashed layout, the commit took 1.4 s. Every answer was right in both.

## Who looks the paths up

| option | for | against |
| --- | --- | --- |
| The coordinator that receives the commit, as before | spares the sequencer | nobody knows beforehand which one that is, so all the work is inside the commit |
| The coordinator that receives a result, which stores its findings with it | spread out, and survives any loss | 300 passes over the table's filters when paths are random; findings of different ages; a change of format |
| **The sequencer, for all results that are waiting** | twice a second at most, so passes are shared; nothing new is stored | its processor time; a successor starts again |

This undoes a choice in [a busy sequencer](busy-sequencer.md), which moved a merge's pass to the followers. The work now comes in pieces of
a fraction of a second. Three merges under 500 commits a second have not been run again.

Before each pass, the earlier results ask the runs that have come since the last one. So all findings cover the same runs and can be united.
A directory can show a result and then lose it, so there the commit reads all results again, and starts over if one differs.

Repeated paths could also be found as results come in, with a filter of 6 MB or hashes of 32 MB for each merge. The last pass takes
0.37 s, against 1.07 s with the removes in it, so neither was built. Removes need no pass: if each ends a live row of its own that no
add ends, none is repeated. Otherwise the whole pass runs, to tell a bad request from a conflict.

## Wrong guesses

- **That results should share the budget for upkeep.** The workers' uploads slow the log, which cuts the budget, and nothing paces the
  workers. Timers in one commit showed 60 of 300 results looked up, and a second spent fetching the rest. Plans then waited for the store just
  after the commit, with a p95 of 265 ms. Pacing only moved the bytes to the worst moment. Without it, 239 to 282 were looked up.
- **That the look-ups could ignore repeated paths, since the commit refuses them.** Two such results in one pass broke the rule that keys
  ascend, so the client would have had an internal error. The tests had only put them in separate passes. It was found by reading.
- **That a profiler can be started in mid-run.** Starting the flight recorder stalled all three coordinators, probably because it discards
  compiled code, and they took 50 s to recover.

## What is left

- On the narrow store the link is the limit. Verifying only the indexed columns would save 2.5 s, but a damaged run could then enter the log,
  and nothing could rebuild it. Fetching from the coordinator that verified a result would save about 2 s, and needs a new route.
- During the tasks, the p95 of plans is 50 to 130 ms and that of commits 65 to 140 ms on the narrow store. Most of it is in the proof and
  the write, which share the link and MinIO with the uploads. In the seconds after the commit they are as before the merge.
- Each coordinator spends 8 to 10 of its 26 to 42 core-seconds during its first merge in the JIT compiler.
- The verifier decodes every block twice, for its bounds and for contradictions. The second took 30 of its 76 samples.
