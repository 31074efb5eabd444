# Commits at 600M files, and a check against the last release

The slices of this entry have since been [replaced](interleaved-filters.md).

All runs were on a 32-core virtual machine that other work shared. **Its speed changed from minute to minute**: a fixed loop took either about 38 or about 75 ms of CPU time,
and mostly the latter in the second hour. So builds were compared in turn or at once, on eight cores each, and single figures mean little.

## Filters that outgrow the cache

`6e14d86` had managed 134 commits a second on 600M hashed paths, and a p99 of 2,000 ms on dated ones, on an overloaded machine. At first neither came back: `681d2d7` took 500 a second from 3,000 writers with a p99 of
34 ms (hashed) and 10 ms (dated, synced to a disk). But the hashed run kept 1.9 cores busy, and when the machine slowed down it needed 3.5, with **a p99 of 1,973 ms**. Its ceiling was then 523 a second, against 3,092 at 60M.

A commit tries 13 paths in each of twenty or more runs. The filters take 1 GB and the cache 200 MiB, so most probes read a whole filter of 7 KB for the sake of its checksum, and needed the part's footer first.
One miss in 64 also loaded all 16 filters of its part into the cache, which could not keep them. Look-ups had a third of all samples.

| option | why, or why not |
| --- | --- |
| read only the bucket's 32 bytes | nothing checks them. A damaged filter would hide a path, which then would be live twice |
| smaller checksummed units in the format | helps only new runs, and older releases could not read them |
| a local file of hashes or filters over all large runs | one read for a path, not one for each run, so the only cure for the growth itself. It must be built, counted against the disk and follow compactions ([earlier trial](random-paths.md#the-choice)). Not built |
| **remember a checksum for each 512 bytes of a filter that was read whole** | chosen. 15 MB at 600M, nothing stored and nothing to build ahead. A slice that does not match decides nothing, and the whole filter is read as before |

Both builds at once, store in memory:

| 600M files | `d09c55f` | with slices |
| --- | --- | --- |
| hashed, most commits a second | 592 | 1,153 |
| hashed, 500 a second: p50, p99; cores | 14, 182 ms; 3.3 | 3.9, 42 ms; 2.4 |
| hashed, 100 commits of 5,000 | 11.6 s | 8.9 s |
| dated, most commits a second | 2,770 | 2,726 |
| dated, 500 a second: p50, p99 | 1.9, 17 ms | 2.0, 19 ms |

What is left is mostly the system call, one for each path and large run. Past 512M files the number of runs grows with the table, and so does this cost. Slices were not measured on S3, where they are read from the local copy.

**The first form used slices in 256 MiB too, and that was taken back.** On 60M hashed files it raised the ceiling from 290 to 468 commits a second. But in the main job, which overloaded every build on the slow machine,
2,034 plans gave up against 1,167, and then 1,830 against 757 for `66d9283`. The guess is that 2 MB of sums, which every commit uses, push out what plans need in a cache of 30 MiB. Slices now need a cache of 128 MiB.
The figures above are of the first form, which differs in nothing else. `96e8119` itself took 1,196 a second against 703.

## Against `66d9283`

[Another entry](write-speed.md#release-01-against-66d9283) has the runs in 1 GiB. In turn, the newer build's small plans had the higher p99 in all three pairs. But the commits' median rose and fell with the plans' in every run,
and at once on swapped cores the newer build won both times. So that was taken for the machine.

**In 256 MiB there probably was a regression.** The dated job for 45 s around the merge; p99 of small plans and of commits, in ms:

| | `66d9283` | `681d2d7` in turn, `d09c55f` at once |
| --- | --- | --- |
| in turn | 486, 97 | 2,845, 90 |
| | 578, 87 | 6,537, 121 |
| | 122, 71 | 143, 69 |
| at once | 187, 92 | 1,016, 86 |
| | 649, 104 | 813, 104 |
| | 41,255, 114; 93 plans gave up | 32,096, 121; 72 gave up |

Medians were alike, but the newer build had the worse tail in five pairs of six. The 2,845 ms are the cold start's backlog, which outlasted the warm-up. The other tails above 400 ms came mostly as a whole day's plan began during the merge, in both builds. On the slow machine this heap has no
processor time to spare, and no answer was wrong in any run.

The cache's misses are steadier than any wait. Three builds ran at once with 25 plans a second, once. These are thousands of misses in each 10 s after the indexes were built:

| build | misses |
| --- | --- |
| `66d9283` | 13, 13, 21, 19, 22 |
| `96e8119` | 40, 32, 44, 36, 44 |
| the same without an index's repeated pages | 14, 13, 30, 25, 26 |

Each large index is charged 8 KB for the two pages that every search reads, about a tenth of this cache in all. Since `b39687b` they are kept only in a cache of 128 MiB or more.
Earlier pairs at 50 plans a second, with `d09c55f`, had shown no such gap, so how much of the tail this explains is not known.
A last pair at the full rate settled nothing, since the slow machine overloaded both: `b39687b` had a p99 of 57 s and 343 plans that gave up, and `66d9283` 62 s and 274.

## On S3

The runs on many machines came before the slices. They were tried on MinIO on loopback, with 200M hashed files, three columns and an empty local disk (094a6fb). With 200 commits a second and no plans,
all 18,017 answers were right, and commits had a p99 of 60 ms in 842 MiB. An earlier run also had ten plans a second from the start. Its first plans gave up after 83 s, waiting for their indexes, and the rest of its report was not kept.
