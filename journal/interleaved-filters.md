# Look-ups that do not grow with the table

## The problem

With random paths, every run spans the whole range, so a commit asks each about each of its paths. 600M files with their dead rows are 26 runs of the largest size, whose filters outgrow memory.
[Slices](large-filters.md) had made each probe one small read, but 13 paths still took 340 reads: 2.9 ms, where 2,000 commits a second on four cores leave 2 ms for everything.

## Options

Only the last was built. The first was [tried earlier](random-paths.md).

| option | to build at 810M rows | verdict |
| --- | --- | --- |
| A local file of path hashes | decode 22 GB of paths, which a member no longer holds, and sort 6 GB | Too slow after a takeover, and too large |
| One filter over all paths, stored with the table | the same, once | Answers for adds only, and is a new part of the format that every compaction must keep true |
| Larger runs | nothing | Halves the cost at best, and doubles the largest compaction |
| **The runs' own filters, interleaved in a local file** | copy 1.4 GB of filters | Chosen |

A filter covers 4,096 consecutive paths, and a hash picks the same one of its 224 buckets in every full filter. So within a range of paths, bucket 17 of every run can lie side by side, under one checksum.
One read of 2.5 KB then names the runs worth asking. Nothing stored changes, and a lost or damaged file costs only time. A short filter takes two buckets, since joining them would multiply its false positives.

Runs are grouped in three tiers of size, because small ones come and go every second. A tier is written anew when three runs outside it have cost searches about as much as that does.
So an idle table pays nothing, and with dated paths only the newest runs join. Slices are gone.

## What it gained

Processor time for ten absent and three live paths, in runs of 31M rows with paths of ten bytes, from the page cache of a busy machine. A throw-away program ran both builds alternately.

| runs | rows | slices, µs | interleaved, µs | …until the file is written | writing it |
| --- | --- | --- | --- | --- | --- |
| 3 | 93M | 151 | 79 | 275 | 0.4 s, 165 MiB |
| 8 | 248M | 530 | 115 | 783 | 1.0 s, 493 MiB |
| 26 | 806M | 2,763; 2,955; 3,054 | 153; 148; 195 | 3,708; 3,839; 3,828 | 3.2 to 4.3 s, 2.0 GiB |

The cost still doubles over this range, with the length of a line and the number of false positives. Until the file exists it is higher than before.

`bench commits` on 120M hashed files with 42M dead rows and three columns, store in memory, four cores, alternately: **1,202 and 1,322 commits a second before, 3,480 and 3,936 after**.
The later build also had other changes, among them one to the collector's tenuring. Look-ups still take over a quarter of its samples, half of that in runs that are too small or too new for a group, and in candidates' own filters.

## At 600M files

600M hashed files with 210M dead rows and three columns, store in memory, on a machine that ran one other benchmark on other cores. 20 s after a warm-up of 45 s.

| | `3bcb2abc` | `98b0a758` |
| --- | --- | --- |
| most commits a second | 518, 476 | 1,390, 1,436, 2,233; 2,369 with a larger young generation |
| 500 a second from 3,000 writers, p50 | 20 s | 15 s |

The waits suggest that the file was finished only within the measured time of the two slower runs, and later still in the last. I had reckoned with the 4 s of a warm process.
The first guess was that the writer yields to the commits, which take every core until it is done. Removing that changed nothing: 17 s against 15 at 120M files.
A profile showed its inner loop still unoptimized, behind the compiler's queue. It now copies with `System.arraycopy` alone, and the file is there after 7 s, in one run on busy cores. That was not timed at 600M.

## Pages that are not local

A hit needs its page of entries, which a member may have to fetch. Those requests went one after another, so a batch of 450 removes took 450 round trips, and a coordinator with an empty disk one for each path and run.
A search now goes through all runs twice: it fetches the missing filters together, and then the pages. `ColdLookupTest` counts the rounds.
