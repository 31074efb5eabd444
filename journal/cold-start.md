# Starting under load with no indexes

The main job needs indexes of four columns over 81M rows (4.4 GB), while fifty plans a second arrive. In the flat layout
that took longer than the minute of warm-up. All figures are from `bench job` at 60M files in 1 GiB, once each, on four cores of
a shared machine, with the load generator on four more. Runs marked † had a profiler attached and shared their cores with
builds, so compare their core-seconds rather than their waits.

## Where the cores went

Of the 120 core-seconds that were sampled in the first 40 s at `bda473d`, the builders had 44. The optimising compiler took 15, and scans
without an index 12. More than 5,000 refusals were each parsed, begun and thrown away. After the builds, plans with two
terms kept the backlog alive for another 20 s.

| flat layout | longest wait | compiler, core-s in the run |
| --- | --- | --- |
| `bda473d`† | 64 s | 31 |
| cheaper ordering; waiting plans leave their lane† | 38 s, and a second backlog in the merge | 25 |
| a term is tested only on the rows that another left; less inlining† | 28 s | 11 |
| a plan stops reading as soon as others wait for its index (`7beac5c`)† | 23 s | 9, without a merge |
| four compiler threads; builders keep their memory (`c3aa337`) | 16 s | |

**A waiting plan should hold nothing.** It used to hold a thread and a place in its lane, so only ten could wait and the rest
were refused. Now the planner throws a `busy` that carries a future. The server parks the request, and runs it again from the
start when the index is there. Nothing has been sent by then, because a small plan is pruned to its end before its first byte.

**`event_date = … AND weight_kg > …` tested 4,096 dates a block for about six candidates.** In the flat layout the date does
not follow the path, so half of a run passed, and went into a bitmap that was then thrown away. Testing only the candidates
took the reading of blocks from 4.5 to 0.7 core-seconds in ten seconds.

## The builder

Core-seconds for a whole column in process, compiler included, run back to back with the same flags:

| column | `bda473d` | now |
| --- | --- | --- |
| `shipment_id` | 9.4 | 5.9 |
| `tracking_no` | 20.4 | 14.7 |
| `event_time` | 10.5 | 5.5 |
| `weight_kg` | 10.1 | 7.5 |

A table of cells now starts each rank's search, the sample is sorted as plain numbers, and one scattered pass replaces
two and a gather. The guess was a third of the old time, and it came to two thirds. What is left is spread thinly: no step
has a fifth of it.

These were rejected on paper:

- **Leaving dead rows out** saves a quarter, but a plan at an older version needs them, and would scan.
- **Fixed-width prefixes of strings** make the index inexact. Each tie then costs a block, and a column of a few long prefixes ties everywhere.
- **Indexing only the end that a condition tests** triples the kinds of index for one column.

**Huge pages did not help.** Builds took 46.3 core-seconds with them and 46.8 without, although the profile pointed at cache misses.
They were in the launcher from `7beac5c` to `50c5892`. One run with them froze for 9 s while the machine ran out of memory, which does
not prove that they were the cause, but little spoke for keeping them. One pair of flat runs afterwards had a p99 of 60 ms with them and 67
without, and a longest wait of 23 and 25 s, which is within the noise.

## Where it stands

No plan gave up in these runs. Each includes the merge.

| layout | commit | measured for | longest wait at the start | small plans, worst class, p99 | last hour, first file, p99 | peak RSS |
| --- | --- | --- | --- | --- | --- | --- |
| dated | `4bd1744` | 90 s | 21 s | 37 ms | 51 ms | 881 MiB |
| flat | `4bd1744` | 90 s | 25 s | 67 ms | 64 ms | 876 MiB |
| hashed, with huge pages | `c3aa337` | 45 s | 19 s | 52 ms | 27 ms | 881 MiB |

The first column to be asked for is ready after 4 to 14 s, and the others follow one by one. So a plan on the last of them waits
for about 20 s, which is not yet a matter of seconds.

## A cold page cache

With the indexes built, a plan of 5,000 scattered files still made as many reads from the disk, four at a time. The warmer, which
was only for S3, now reads a directory store's paths and filters once too. For the dated layout, over 45 s with the merge:

| `--cold` | small plans, worst class, p99 | longest wait at the start |
| --- | --- | --- |
| before | 172 ms | 22 s |
| after (`50c5892`) | 78 ms | 19 s |

Flat and hashed tables were measured only in memory, where there is no cold cache.

## A disk that is too small

Evicting the least recently used index is the worst rule when all are used in turn. Now those used in the last five minutes stay, and
the others are not built. With `--spill-cap 3GiB` for 4.4 GB of indexes, the two classes whose columns fitted had a p99 of 55 and 64 ms.
The other two still overloaded, and 407 of 5,132 requests gave up: a scan of a string column takes six core-seconds, and no rule
of eviction changes that.

## Long lists

A thousand ids took 93 ms and take 75. The branches were searched twice, once for the price and once for the rows, and every leaf's
row numbers were decoded. The list still reads 147,000 leaves, which only an index over more than one section would change.

## The compilers

In the fault check, a restarted coordinator answered plans in seconds for half a minute, while a warm one beside it took 30 ms at four times the rate.
To isolate that, a new coordinator of d28654a with four cores and an empty disk got 100 commits and 150 small plans a second for 20 s, on 5M files with 12 columns. The machine was busy, and two ran at a time.

| flags | plans for one identifier: p50, p99 | core-seconds |
| --- | --- | --- |
| the launcher's, three runs | 7.0 to 8.3 s, 20 to 22 s | 86 to 94 |
| the first compiler only, two runs | 6 ms, 2.5 and 3.9 s | 51 and 53 |
| compiler threads at a higher priority, which needs root | 1.7 s, 8.9 s | 68 |
| all other threads at a lower one | 3.1 s, 11 s | 70 |
| less inlining and unrolling; no branch profiles; nine compiler threads; later optimizing; and four other thresholds, one run each | 5.4 to 8.4 s, 16 to 21 s | 80 to 91 |
| thresholds that ignore the length of the compilers' queues | 18 s, 33 s | 138 |

So optimizing costs about 35 core-seconds here, between the compiler itself and the profiling code that runs until it is done, and no threshold changes that. At 50 plans a second the p99s were 10.9 and 2.5 s.
Once warm, this small table needed only a sixth more processor time without the second compiler, which made dropping it tempting. The main job decided against that. Both ran at once on 60M files, one run each:

| | both compilers | the first only |
| --- | --- | --- |
| small plans, worst class, p99 | 205 ms | 550 ms |
| commits, p99 | 40 ms | 59 ms |
| the merge | 10.0 s | 14.5 s |
| a day as JSON, just after the start and warm | 3.2M and 8.1M files a second | 4.3M and 5.4M |
| most commits a second | 1,276 | 741 |

The launcher is unchanged. A lower priority for the other threads would also put the coordinator behind every other process on its machine, and was not taken.
A profile that marked tiers blamed the interpreter for up to half of the time, but the compiler's own log showed the hottest of those loops optimized within two seconds, so that reading was dropped.
