# 600M files with their dead rows

Every earlier run at 600M files began without dead rows. The standard table has 210M of them, scattered over 32 runs, and their bitmaps take 101 MB.
[The guess](sharing-the-store.md#bitmaps-of-dead-rows) was that a coordinator of 1 GiB keeps 85 MB, and would load the rest again and again.

```sh
ledgerline synth shipments --store /dev/shm/t --files 600M --columns 3      # 57 GB in 105 s; indexes take 17 GB more
ledgerline bench drive --writers 3000 --commit-rate 500 --plan-rate 2 --hour-rate 0 --day-rate 0 --audit-rate 0 \
    --merges 0 --warm-up 70s --duration 60s --history h.jsonl
```

Each run had a new coordinator on four cores, a fresh copy of the table in memory, and the indexes of an earlier run on disk. The load had six other cores.
**The machine was shared and slow**: a fixed loop took from 19 to 46 ms of CPU time from one sample to the next, and within one run the same load needed 2.7 cores and then 0.7.
So the counts below mean more than the waits, and no wait compares with [those without dead rows](earlier-figures.md#table-size). Loads were counted by a line of logging that is not in the product.

## The problem

- **In 1 GiB the guess was wrong.** What the shelter had no room for stayed in the rest of the cache. About one bitmap a second was loaded twice, and loading had 0.4% of the profile's samples.
  But the bitmaps had half of the cache, so footers and pages had less, and 17,000 look-ups a second missed.
- **In 512 MiB it was right**: 3,732 loads in 80 s, and a coordinator that could not take 50 commits a second. A table of two and a half times the size would be like that in 1 GiB.
- **In 256 MiB the first request ended the process** with an `OutOfMemoryError`. The check at start loads 32 bitmaps side by side, and each load holds three copies of up to 4 MB. Nobody had expected that.

## The options

| option | why, or why not |
| --- | --- |
| a larger shelter | moves the limit, and takes more from the footers |
| cache containers of 8 KB instead of bitmaps | a plan for one identifier has 8,000 candidates among 12,000 containers, so it would still need about half of them |
| checksummed pieces in the format | helps only new bitmaps, and older releases could not read them |
| a local file of plain bits for each bitmap | needs no knowledge of Roaring's layout, but a directory store would write 4 MB more for each save, and someone must delete them |
| always read in slices | simplest, and 4,500 misses a second in one run, with 4.4% of the samples in slices. But a table whose bitmaps fit would pay a system call for each candidate |
| **whole while they fit in a share, and the rest in slices** | chosen: 6,500 misses a second, and nothing changes at 60M files |

As with [large filters](large-filters.md), a bitmap is read whole once. What stays is a checksum for each 512 bytes and the place of each container: 40 KB for 4 MB.
The places are worked out from the decoded bitmap and then proved, by decoding each container from there and comparing. One row takes one slice, and more than four in a container take the container.
A slice that does not match decides nothing, and the object is read whole again. On S3 the slices come from a copy on the local disk, made from the bytes at hand. With no room for that, the bitmap is kept whole as before.

The share is an eighth of the cache, and in a small cache up to 16 MiB or three eighths. It was first an eighth everywhere. Then the 60M table in 256 MiB, whose bitmaps take 10 MB,
had medians of 18, 21, 30 and 10 ms for its small plans against 14, 17, 25 and 9, in one pair, with hardly fewer misses.
The room is claimed under the shelter's lock, or 32 loads at start would all find it free. Loads wait for each other once they may hold half the cache's size.

## Before and after

In turn, the newer build first. Every answer was right. Each class had about 30 plans, so its p99 is its maximum.

| 1 GiB | commits: p50, p99 | small plans, worst class: p50, p99 | misses a second | loads | peak RSS |
| --- | --- | --- | --- | --- | --- |
| before | 4.3, 82 ms | 185, 479 ms | 17,000 | 239 | 901 MiB |
| | 6.7, 2,785 ms | 227, 1,706 ms | 17,000 | 190 | 905 MiB |
| | 4.3, 1,414 ms | 182, 971 ms | 17,000 | 184 | 902 MiB |
| after | 4.8, **1,113 ms** | 196, **616 ms** | 6,500 | 101 | 908 MiB |
| | 3.6, 52 ms | 135, 240 ms | 6,500 | 106 | 900 MiB |
| | 4.1, 73 ms | 166, 360 ms | 6,500 | 106 | 892 MiB |

The newer build lost the first pair. The tails of a second or more came in the runs that still used all four cores as the warm-up ended: the new JVM's backlog.
Once that was gone, the older build used 2.4 to 2.9 cores and the newer 2.2 to 2.8. **Neither met the targets on this machine.**

| 300 writers, 50 commits a second; one run each | commits: p50, p99 | small plans, worst class: p50, p99 | loads | peak RSS |
| --- | --- | --- | --- | --- |
| 512 MiB, 2 plans a second, before | 11, 17 s | 1,743, 3,584 ms | 3,732 | 418 MiB |
| after | 5.6, 41 ms | 273, 562 ms | 32 | 403 MiB |
| 256 MiB, before | out of memory | | | |
| after, 1 plan a second | 11, 111 ms | 587, 820 ms | 32 | 221 MiB |

At 60M files with three columns, 50 commits and 50 small plans a second, the worst class had medians of 23, 23 and 19 ms before and 22, 20 and 20 after, and p99s of 79, 69 and 50 ms against 56, 62 and 68.
Commits' p99s were 20, 22 and 17 ms against 18, 23 and 17.

The other runs, one each:

| build | run | outcome |
| --- | --- | --- |
| before | no indexes yet, 150 s of warm-up, a merge of 2M files | 97 plans gave up during the first 100 s, while 17 GB of indexes were built; no answer was wrong. Commits 8.3 and 18 s, the merge 53 s |
| before | 13 plans a second | commits waited over 10 s. The JVM then crashed in the collector, moments after a profiler was attached. Later profiles were started with the JVM |
| before | profiled, twice; a build shared its cores the second time | commits' p50 5.8 and 26 s |
| always in slices | profiled; the machine became fast halfway | commits 1.0 and 50 ms, small plans 52 and 399 ms |
| after | a merge of 2M files | commits 32 and 1,497 ms, small plans 364 and 989 ms, the merge 25 s, 907 MiB |
| after | MinIO on loopback, 120M files, 256 MiB, a small merge | 5,449 right answers; 36 loads of 33 bitmaps; 228 MiB. Plans waited up to 25 s for a first index |

## What is left

- Each save still writes the whole bitmap, and each coordinator reads it whole once. So does the start, for all of them, and a plan at an old version for those that have changed since.
- On S3 a local copy is spare: nothing holds it, and that of a superseded bitmap stays until the room is needed.
- The table was not run on many machines, with hashed paths, or on S3 at its full size.

## The main job afterwards

The dated job at 60M files and 40 columns, for 45 s around the merge, with the store in memory. The newer build also has the [fix for retired indexes](local-disk.md#indexes-of-retired-runs).
A fixed loop took 0.75 s on most cores, against 0.45 s at best, and the coordinator had over three of its four cores busy. Every answer was right.

| p99 in ms | small plans, 28ebbf2 | d28654a | commits, 28ebbf2 | d28654a |
| --- | --- | --- | --- | --- |
| both at once | 367, 247, 156 | 396, 849, 539 | 47, 48, 40 | 56, 60, 57 |
| at once, profiled | 332, 1,973 | 410, 435 | 53, 52 | 51, 47 |
| alternately | 482, 231, 318 | 372, 521, 543 | 73, 57, 62 | 49, 51, 58 |

**Every run missed the target for plans, and the newer build lost six pairs of eight.** Release 66d9283 missed it too, with 210 ms in one run. The merge took 8.6 to 11.3 s in all of them.
No cause was found. In the profiled runs the newer build used 6% less processor time, and no changed method stood out. Run at once with 3fd51b9, which lacks only the change to the bitmaps, it had 172 ms to 280.
A slower tail is not ruled out, and needs a machine with cores at full speed to settle.
