# 2,000 commits a second on a distant store

## The problem

With eight slots in flight and no thread held by a waiting commit, one table still took only 560 commits a second on the
distant store. A commit waited 1,020 ms: 414 in a lane, 178 for checkpoints, 253 for its turn and 129 for the write.

All runs here are `bench commits --profile distant --writers 600` on 3M files with 40 columns, 20 s after a warm-up of 30 s.
Three coordinators had four cores and 1 GiB each, and the load, the relay and MinIO shared six more. Each figure is one run.

## The floor

A commit of ten files is about 12 KB in its slot, so 2,000 a second are 24 MB/s of log in about 50 slots. A slot is confirmed
after about 110 ms, since it also waits for those before it, so eight in flight allow about 70 a second. Each second also
needs 20 checkpoints of four PUTs each. The sequencer's four cores leave 2 ms for each commit, folds and compaction included,
and its serial turn must take under 0.5 ms. With 600 writers that each wait for their answer, the mean wait must be under 300 ms.

## What was measured

| build | commits a second | mean wait, ms | of which turn | peak RSS, MiB |
| --- | --- | --- | --- | --- |
| before; profiler started in mid-run | 560 | 1,020 | 253 | 898 |
| steps 1 to 4; profiler on | 904 | 650 | 382 | 1,029 |
| and steps 5 and 6; profiler on | 1,710 | 345 | 160 | 1,042 |
| and step 7; no profiler | 2,328 | 255 | 106 | 874 |
| the same, hashed layout | 2,324 | 254 | 102 | 880 |
| flat layout, with the final order of turns (below) | 2,358 | | | 876 |

There was time for few runs, so the steps were not timed one by one. The rows without the profiler also gain what the profiler cost, and a
change to the hedging of the log's writes that came in between. The profiles tell the steps apart:

1. **Checkpoints overlap** (`CheckpointPipeline`). One batch of four made a serial chain of a fold, a slot, a root and another
   slot, which allows about 800 commits a second at best. Now up to 16 folds run side by side, and adoption and roots each
   take whatever has become ready. A finished fold is applied to the states of all later checkpoints before it is adopted,
   because adoption catches it up with newer deaths and it cannot go back. The wait for checkpoints fell from 178 ms to nothing.
   The tail must hold what arrives during a fold and a slot, so its bound rose from 8 to 32 MiB. Only small commits may use
   the extra room, which keeps a replay from any root within its allowance.
2. **Small uploads are hedged.** One request in 200 stalls for up to a second, which at 60 fold PUTs a second is every three
   seconds. Folds are adopted in order, so each stall would fill the tail.
3. **One filter over the tail's paths** (`InlinePaths`). Asking each inline run took a third of the sequencer's samples at a
   tail of 400 commits, and the tail was about to triple. A hash map of paths would need removal at each fold and a view for each
   draft. A Bloom filter of run numbers needs neither.
4. **Request threads take turns at the cores** (`Cores.inTurn`), and pings and the feed have connections of their own. Followers of a busy
   table ask again at once, and the sequencer keeps 4 MiB of slots for them.
5. **Compaction's small jobs run side by side, one of each kind.** After step 4 the largest item in the profile was the search for
   idempotency keys, with 217 of 730 samples. I had expected the tail. It was the stored runs of keys: saves of dead
   rows always went first in the small lane, each took a PUT and a slot, and one was always due. So merges hardly ran. The
   followers' look-ups fell from 40% of their samples to 15%.
6. **Fewer request threads.** The sequencer had 413 threads, and now has 275.
7. **Receipts keep their keys' hashes in an array.** Following 1,200 pointers to strings took 46 of 784 samples, and a sixth of the turn.

## The directory store, and the order of turns

One coordinator, 300 writers, 3M files. The first form of `Cores.inTurn` doubled the p99, because newcomers could pass a
waiting thread for up to 500 ms. Turns in strict order mended that but left cores idle. I expected more turns to fill them, and
that was worse still; I did not find out why.

| turns | commits a second | p99, ms | cores busy |
| --- | --- | --- | --- |
| none, before all these steps | 2,619 | 214 | 3.5 |
| newcomers may pass; wait at most 500 ms | 2,815 | 428 | 3.6 |
| strict order, one for each core | 2,441 | 196 | 3.1 |
| strict order, two for each core; two runs | 1,826 and 1,941 | 246 and 203 | 3.1 and 3.2 |
| newcomers may pass; wait at most 50 ms (chosen) | 3,038 | 229 | 3.6 |

Three coordinators of 256 MiB on the distant store, on cores that other work kept busy, peaked at 228 MiB with every answer right.
They made 104 commits a second and refused 733 requests, which says little about their speed.

## Missed pings

On separate machines, a cold sequencer had been deposed while its log moved. That did not happen here. Twice, a sequencer lost
its marker in its first six seconds and took the table over from itself, which happens when a follower's question goes
unanswered for 250 ms. Its more than 300 request threads could all be runnable on four cores, beside the threads that answer pings and
questions, and a ping shared its pool of connections with all the forwarded commits. Steps 4 and 6 address both. That these were
the causes is inferred, not traced. One of the two runs already had step 4. After step 6, no run with 1 GiB had a second term.

## Store calls in the turn

The profiles show no wait for the store under `Draft.decide`. The sequencer's own uploads stay on its disk, and it derives saved
bitmaps. `CheckpointPipelineTest` holds that for commits, folds and compactions. It does not cover a sequencer with a cold disk, or
a run that a worker compacted.

## With format 3 and stored indexes

The rate has since fallen. On 30M hashed files with 40 columns, four cores a coordinator and 600 writers, 20 s after a warm-up of 60 s:

| build | commits a second | mean wait, ms | of which turn | peak RSS, MiB |
| --- | --- | --- | --- | --- |
| `3bcb2abc` | 1,171; 1,208 | 501; 488 | 225; 272 | 921; 922 |
| `98b0a758` | 1,181; 1,393 | 500; 424 | 300; 227 | 967; 987 |
| …with a quarter of the heap young, and regions of 4 MiB | 1,435 | 408 | 197 | 983 |

Profiles on three cores and 1M files gave the collector 29% of the sequencer's samples, the compilers 10 to 19%, the S3 client 10%, and the serial turn only 6%. So the turn seems to wait for a core, not for the store.
The sequencer allocated 650 KB for each commit of 12 KB, a quarter of it to measure and seal the slot. `98b0a758` removed most of that quarter, loads a saved bitmap before the turn needs it, and hedges a run's upload with one PUT.
It also has the cache that members share. Together these gained little that stands out from the noise, and the collector's flags were not adopted. Not tried: forwarding commits in batches, and folds or compactions on followers.

## Left

- The sequencer's cores are the limit. Of its samples, folds and compaction take 30%, look-ups before the turn 18% and the turn 17%.
  Collections stop it for a tenth of the time, because the tail survives them. Workers or followers could do the merges.
- Forwarding commits in batches was not built. The HTTP client takes 6% of a follower's samples, and followers have two cores to spare.
- Starting the profiler in mid-run makes the JVM compile everything again, so the first row is too low by an unknown amount.
- With 32 MiB of tail, a follower that has much less memory than its sequencer holds more than its own bound.

## Asking small runs without opening them

An allocation profile of the sequencer showed work that grows with the tail in every commit. A follower's findings name each inline run, and reading and hashing those names is over a tenth of all that is allocated.
One run each, on 1M files and three cores a coordinator, under a profiler. The first row is of an earlier build.

| | commits a second | mean wait, ms | of which turn |
| --- | --- | --- | --- |
| before | 1,235 | 477 | 209 |
| small runs are asked by their filters, without being opened | 1,246 | 473 | 235 |
| and 30% of the heap is young | 1,289 | 457 | 207 |

Neither stands out from the noise, and neither was kept. In the first row, collections stopped the sequencer for nearly a quarter of the time. Leaving inline runs out of the findings was not tried.
