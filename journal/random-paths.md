# Compaction shape and finding keys among random paths

## The problem

Every add must learn whether it replaces a live file, and every remove where its file is. With `part-<uuid>` names, each
run spans the whole key range, so a commit asks every run. Few large runs make that cheap, but are rewritten more often,
and their blocks span hours of `event_time`. Both trials are in commit `b9123fe`.

## Shape

`TierTrial` grows a table to 60M rows, 1,000 at a time, and counts without doing any I/O. It leaves removals out.

| runs merged at once | largest run | most runs | times a row is written |
| --- | --- | --- | --- |
| 2 | 131,072 rows (an hour of the user's files) | 942 | 7.0 |
| 4 | 131,072 | 945 | 4.0 |
| 8 | 131,072 | 950 | 3.0 |
| 16 | 131,072 | 490 | 3.0 |
| 2 | a sixteenth of the table | 56 | 11.6 |
| 4 | a sixteenth | 62 | 7.0 |
| **8** | **a sixteenth** | **68** | **5.0** |
| 16 | a sixteenth | 74 | 4.3 |

## Look-up

`KeyLookupTrial` writes 60M random paths into runs, and times the thread's CPU for commits of ten new paths and seven
live ones, from the page cache, on a busy machine.

| design | runs | 1 GiB coordinator's cache | 256 MiB coordinator's cache |
| --- | --- | --- | --- |
| Bloom filters in each run | 16 | 0.38 ms | 1.0 ms |
| | 64 | 1.6 ms | 5.2 ms |
| | 512 | 8.2 ms | 26 ms |
| One sorted file of path hashes on local disk | 64 | 0.12 ms | uses no cache |

## The choice

Windows of an hour are out: they save two writes of each row, and cost 8 ms or more on every commit, which grows with the
table. What they would have bought, blocks that prune by time, the [column index](column-index.md) gives anyway, and it
is needed for `shipment_id` and late files in any shape. Merging 16 at once would do about as well as 8.

The hash file wins the look-up by 13 times, and still lost. It took 11.7 s of CPU and 480 MB to build, sorting in memory,
which a coordinator cannot afford to do. It must exist before the first commit, so a takeover by a coordinator with an
empty disk would wait for every path in the table, and on S3 download them first. And each compaction changes where its
entries point. Filters are written with their run and are ready the moment it is.

At the user's 50 commits a second the filters cost 8% of a core, but they set the ceiling. If the next section's gain is
ever not enough, the hash file seemed the way on. [Interleaving the filters](interleaved-filters.md) turned out cheaper.

## Raising the ceiling

A filter probe was expected to cost one cache miss, about 0.1 µs. It cost 1.5 µs, because finding the filter took a
search of the manifest, a cache look-up for the part's footer, a search of that, and another look-up. At 60M hashed files
the cache took 19% of the processor time, and the collector another 9% to follow the links that each hit rewrote.

`bench commits` on that table, with the store in memory, on a busy machine. Each figure is one run.

| change | warm-up | commits a second |
| --- | --- | --- |
| none | 15 s | 1,237; 1,173 under a profiler |
| a part's sixteen filters are one entry of the cache, with eight bytes of each key range (`c9a8327`) | 15 s | 1,143 under a profiler, with builds on the same cores |
| and transparent huge pages | 15 s | 1,454 |
| the same | 60 s | 1,892 under a profiler |
| and only one probe in eight counts as a use | 30 s | 1,803 and 1,871 |
| and only one commit a core may look up at once (`f317b91`, taken back) | 30 s | 1,565 and 1,677 |

The first change halved the cache's share and removed the collector's, yet the noise hid it. Two things that had not been
suspected mattered as much. A probe misses the address translation cache as well as the data cache, which is dear in a
virtual machine. And the optimising compiler still took an eighth of the cores 35 s after the start, so a short warm-up
mostly measures that.

At full speed, checkpoints lag by some 450 commits, each of which is a run to ask. The guess was that a hundred runnable
commits starve the checkpoint's one thread. Making them take turns left the lag as it was, and cost a tenth.
