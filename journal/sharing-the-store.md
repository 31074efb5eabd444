# Sixteen coordinators and one store

A commit waits for a PUT, and a plan for one or two. So whatever fills the store slows everything, and work that is harmless on one coordinator is done by sixteen at the same moment.
All runs are those of [600M files on 1,000 machines](thousand-machines.md), one each.

## Previews

**The problem.** A minute after three merges had committed, and when all had been calm for 25 s, commits suddenly waited 4 s. A PUT took 200 ms instead of 16, and each follower was receiving 50 to 67 MB a second.
A compaction of about 9M rows had ended, and all fifteen fetched its paths, twelve parts of 3 MB at a time. That is 500 MB of requests in the store's queues, and the log's PUTs stood behind them.

| option | why, or why not |
| --- | --- |
| a fixed rate for each follower | the right one depends on the store and on the number of followers |
| the sequencer divides a rate among the followers | it still has to know the store's |
| back off when the log's waits pass their usual | needs a "usual" that a long overload does not spoil |
| followers fetch from each other | spares the store most, but is a second way to read runs |
| **one request at a time, and a rest of twice each step** (d8d3787) | no rate to choose, and it slows as the store does. At most fifteen requests are queued |

Only the last was built.

| from about 20 s after the merges' commits | before (2b5ac46) | after |
| --- | --- | --- |
| commits in the worst 5 s: p50, p99 | 4,053, 6,383 ms | 94, 342 ms |
| small plans in the worst 5 s | 1,075, 2,318 ms | 172, 708 ms |
| a follower received at most | 67 MB a second | 29 |
| until the table was down to 200 runs | 25 s | 68 s |
| small plans' p50 between the peaks | 75 to 87 ms | 93 to 146 ms |

The price is in the last two rows: compaction waits for previews, so a merge's small runs live longer. The sequencer's patience was doubled, to 10 s for a million rows, and it waits that long for a follower that dies meanwhile.
A follower does not rest while a merge is open, since the same thread fetches its results.

**Not solved.** The first index of a column is built by all coordinators that are asked for it, unpaced, because plans may be waiting. A small column comes in chunks of 256 KiB, several for each part.
Fifteen coordinators read 200 MB a second for five minutes to build 0.8 GB each, and commits waited up to 34 s. A merge's results are fetched unpaced too.

## Bitmaps of dead rows

**The problem.** On 1,000 machines the sequencer received 50 MB a second for 26 s, committed a third of what it was offered, and was otherwise idle. Nothing that large had been written.
The first guess, from the time alone, was the merges' commits; the histories showed that those came 40 s later. A follower's log named a `.dead` object in a timeout, and the store's trace then showed it:

| in 40 s of 500 commits and up to 200 plans a second | GETs of bitmaps | different ones | bytes | all else that was read |
| --- | --- | --- | --- | --- |
| d8d3787 | 4,033 | 47 | 5,612 MB | 837 MB |
| 9ed23d5 | 879 | 89 | 1,018 MB | 1,017 MB |

The first row's load came from one machine, which could not take all the plans, so its waits say nothing. The stall itself was not traced: that it had this cause is inferred, and it did not recur in the one run since.

A run's dead rows are saved under a new name whenever about 5,700 more have died, which at this load is every other second. After a merge such a bitmap has 1 to 4 MB. Two things then went wrong.

1. Threads that missed together each loaded it. On a sequencer that is up to 180 commits.
2. The cache admits by frequency. Full of pages that every plan uses, it turned the newcomer away, and the next use loaded it again. In a test with such a cache, ten values that were each used ten times were loaded 100 times.

| option | outcome |
| --- | --- |
| evict the coldest entries to make room for it | built first, and never committed: still 100 loads. The evicted pages came straight back, and the newcomer was then the least frequent |
| the warming thread pins the live bitmaps | needs every table to unpin when it closes, and misses the moment after adoption |
| read them through the local disk | a miss would still decode megabytes for each commit. It is the next step once they outgrow the cache |
| save less often | every root repeats the unsaved rows, and roots are 185 KB already |
| **share each load, and keep what is in use beside the cache** (9ed23d5) | 10 loads in the test. Up to half of the cache's room; a bitmap that has been idle for 5 s joins the ordinary entries when the next arrives |

What remains is each coordinator's one load of each new bitmap, and those of older versions. With the fix, the store's machines sent 27 MB a second each under the steady load, against 60.

**The limit.** Half of the cache is about 85 MB in 1 GiB. A table of 600M files with 35% more dead rows, scattered everywhere, has 101 MB of bitmaps. That table was not run.
