# Conditions that block bounds cannot prune

This is the first index, which held row numbers. [One that holds the entries](entries-in-the-index.md) has replaced it, and keeps its order.

All figures are from the synthetic table of 60M live files (81M rows with the dead ones, 19,783 blocks), on four cores
of a shared machine whose load average was between 25 and 90. The same loop varied by 1.7 times within a minute, so
compare figures within a table only.

## The problem

`shipment_id` is narrow in each file and unrelated to its path, so every block spans all ids. Reading the column costs
about a core-second, and seven for a string. Analysts ask fifty times a second.

One file in 100,000 has no bounds and matches everything. That is about 590 files in every answer, and it leaves half of
all parts and 4% of all blocks unbounded even for `event_time`, which does follow arrival.

## Two candidates

- **Sketches.** One byte for each end of each file: its quantile within the part. Kept on the heap, which is their best
  case. They only filter, so a block with a candidate has to be read.
- **An ordered index.** The same intervals, regrouped by value into pages of 128 with their row numbers, under a tree of
  hulls on the local disk. It is exact.

Both are in commit 92f365b, with the program `SketchComparison` that printed this table. Times are median ms on four
cores, without reading paths.

| condition | files | plain scan | sketches alone | sketches and blocks | index |
| --- | --- | --- | --- | --- | --- |
| one id | 595 | 308 | 27 | 254 | **1.9** |
| a range of ids | 6,718 | 311 | 24 | 235 | **1.7** |
| 1,000 ids | 7,842 | 1,466 | 27 | 1,348 | **119** |
| a string prefix | 979 | 3,096 | 25 | 2,197 | **2.4** |
| `weight_kg >` a rare value | 3,688 | 55 | 17 | 178 | **3.5** |

| one column | sketches | index |
| --- | --- | --- |
| size: ids, strings | 168, 176 MB | 825, 1,298 MB |
| core-seconds to build: ids, strings | 7-10, 22 | 18, 48; now 8, 22 |

The sketches left all 19,783 blocks to be read in each of these cases. A 256th of 4,096 rows is 16 candidates a block.
The prototype also counts the two outer quantiles as candidates, which triples that and changes nothing. Their pass alone
takes 70 to 120 core-ms, more than four cores at fifty plans a second, and five columns would not fit the heap. The
index won, and the sketches were removed in the next commit.

## The index's shape

These were settled on paper.

- **Exact, not a filter.** Confirming a candidate costs a block, and a small plan may have 10,000 scattered files.
- **Z-order over the ranks of both ends.** Sorting by the minimum lets one wide or unbounded file stretch every page, and
  does nothing for `x > v` when all files are wide. On the curve, such files gather in pages of their own. One id reads
  401 of 633,000 pages, about four in each of 93 sections.
- **A section of a million rows, not a run.** It is ordered in 25 MiB without spilling. With less memory it is ordered in
  several batches under one root, at the price of more pages for each search.
- **One kind of test.** Every comparison, list and prefix, and any `AND` or `OR` of them on a column, is a sorted list of
  steps. Parts, blocks, pages and files are all intervals, so a single loop prunes all four.

Ranking 512 keys side by side instead of one after another, and touching string keys before copying them, took a build
from 19 to 12 core-seconds for ids and from 51 to 29 for strings, measured under a profiler.

## The cold start was the hard part

The main job, started with an empty local directory, needs four indexes (4.4 GB) while fifty plans a second arrive.

| design | result |
| --- | --- |
| Full scans take turns; two builders in the background | indexes ready after about 125 s. The scans used the cores to answer a few plans |
| Piled-up plans wait for the index; four builders | backlog still 6 to 10 s after a minute |
| Also: at most four small and two large plans compute at once | no backlog from 40 s on (49 s in the worst run) |

The second row was a surprise. Two dozen request threads were running plans on columns that were indexed already, and
the system shares cores by thread. The builders and the optimising compiler, which has 25 core-seconds of work at that
time, each got about a seventh of a core, and the hot loops stayed in their slow, profiled form.

One bug undid all this in one run. A build that could not get its memory was barred for a minute, like one that does not
fit the disk. Each plan then scanned that one section's million strings, and waited up to 66 s.

That was for the dated layout. [The flat one needed more](cold-start.md), and so did [a small heap](small-heap.md).

## The merge

Its 300 results arrive together, and each is verified and indexed before it counts. On a hundred threads, that held small
plans for a second: their p99 was 724 ms in a minute that included the merge. On the six threads of the tasks' lane it
was 84 ms over 45 s, and 51 ms over 150 s.

## Where it stands

In process, with paths read and encoded as JSON:

| plan | p50 | p99 |
| --- | --- | --- |
| one id (590 files) | 1.6 ms | 5.4 ms |
| range or prefix (1,700 on average) | 4.0 ms | 13 ms |
| minutes of `event_time` (5,600) | 5.1 ms | 13 ms |
| a day and another column (940) | 1.6 ms | 6.8 ms |
| 1,000 ids (7,900); 10,000 ids (73,500) | 92 ms; 310 ms | |
| one id without an index: compiled; the first time | 146 ms; 240 to 300 ms | |
| a prefix without an index | 1,460 ms | |

All 60M paths are listed in 1.0 s. Over HTTP, a day of 3M files goes at 5.3M files a second as JSON and 9 to 10M as Arrow.
It was 4 and 6 until the next chunks were encoded while the last was being sent.

## What it does not solve

- **One hour in the past takes 17 to 33 ms**, where DuckDB takes 12 to 21. Finding the rows is 4% of that. The hour's 126,000
  files are one row in 25 of a run sorted by path, so about three quarters of its entry pages are read and decoded.
  Smaller runs would help in proportion. An index that carried the paths would too, at several times its size and build
  time, which the cold start cannot afford.
- **Long lists.** A thousand ids touch a quarter of all pages, since each is looked up in each section.
- **Statistics of scattered files** cost milliseconds each, because every stream's block is read for one row.
- **A cold S3 cache**, for which see [reading a plan's files](reading-plans.md). It also has newer figures for the hour
  and for statistics.

## Parsing

JSqlParser's grammar took 42 ms for a list of 10,000 values once compiled, and 533 ms the first time; its tokeniser took
7. So a pass over its tokens, which the limits need anyway, lifts plain values out of lists. Parsing and binding such a
list now takes 15 ms. The same pass hides two faults of version 5.4: it ends a string at `\''`, and splits a quoted name at
its dots.
