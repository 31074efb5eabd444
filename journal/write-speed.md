# Making merges and full checkpoints faster

Five write targets were missed or had no margin. Three are met now. **A merge uploaded as JSON and the fivefold lead
over Delta Kernel's merge are still missed.**

All figures are from a 1 GiB coordinator that had just started, on four pinned cores of a busy EPYC (load average 25
to 95 on 32 virtual cores), with 40 columns. Runs of one build differed by up to a third.

| measure | command | target | before | after |
| --- | --- | --- | --- | --- |
| merge of 2M + 2M at 60M | `bench merge` | 10 s | 10.6, 12.0 s | 6.1, 6.5, 6.6 s |
| …plan and commit | | 3 s | 2.6 s | 1.7, 2.0, 1.9 s |
| …uploaded as JSON | `bench merge --upload` | 10 s | 34, 28.9 s | **18.7, 19.3, 24.1 s** |
| full checkpoint, 81M entries, flat, store in memory | `bench checkpoint --full` | 60 s | 58 s | 36.6 s |
| full checkpoint at 5M | `peers/compare --files 5M` | 5.25 s | 6.5 s | 4.43, 4.62 s |
| merge of 1M + 1M, workers on the same cores | the same | 3.6 s | 8.6 s | **5.6, 6.2 s** |

The first figure before is the published one. Any second is from the same day as those after, under a profiler.

## The benchmark measured itself

Much of the gain in the three merges is the load's and not the coordinator's. For an upload, the load spent 55
core-seconds on making the text, most of it in the JDK's formatters. For runs, it grew 124 vectors from nothing in each
task, and did so on two cores (`2668c81`, `2467151`).

A wrong guess was that faster spelling would be enough. The upload then took 35 s, and code that needs 3.4 µs a file
in a loop of its own took 15. It seems that among 300 runnable threads the load's compiler hardly ran. Workers now take
turns at a few cores for every step, while all 300 requests are still open at once.

Delta Kernel gets its statistics from the same speller, so **its merge fell too, from 22.7 s to 17.8 s** (one run,
profiled, on the base alone). Both sides make their entries inside the timed part. The lead is 3 times, and five would
now take 3.6 s.

## A new coordinator waits for its compiler

In a full checkpoint of 5M files, a seventh of all samples were in the frames of `VarHandle`, which optimized code
reduces to one instruction. The loops were still in the first compiler's profiled code, whose counters all cores write.
The one optimizing thread had 9 s of work during a merge of 12 s.

| flags, at `f78513e` | full checkpoint at 5M | merge of 1M + 1M |
| --- | --- | --- |
| two compiler threads | 6.6, 7.0, 6.6 s | 6.4, 6.4 s |
| no counters for inlined calls | 6.3 s | 6.8 s |
| `InlineSmallCode=1000` | 6.0 s | 7.4 s |
| that, and four threads | 5.5 s | 5.9 s |
| **that, and `FreqInlineSize=100`** (`cd4c31a`) | 5.3, 5.0 s | 5.5, 5.4 s |

The first check showed no cost to warm plans. A later loop did show one for JSON: a warm parse takes 5 to 17% longer.
We kept the flags, since the first minute is the coordinator's weak spot.

## Merging runs

Copying untouched blocks, the obvious cure, existed already and does nothing for this table: a quarter of the rows are
dead, so no block is untouched.

- **Fewer passes** (`f78513e`). Packing finds the block's bounds. The common step is tested with a multiplication, where
  each value took a division. Strings that came from a dictionary are recognised by their slice and not hashed again.
  Reading back uses every core, and removal records are rewritten beside the files. On a new coordinator this hardly
  showed (7.9 to between 6.6 and 7.3 s), which is what led to the compiler.
- **A block that only lost rows stays a block** (`399c008`), if it keeps 2,048. It skips the vector of the whole part.
  Alternately: 4.87 and 4.88 s before, 4.78 and 4.56 s after, with a tenth less CPU. The output grew by 0.1%.
- **Offset-value codes in the key merge** (`230b120`). A merge's commit passes 4M paths through 600 inputs. With the
  other changes, it fell from 2.0 s to 1.4 s.
- **Not built:** dropping dead rows from packed numbers without decoding them. It would be a second encoder for every
  kind of vector, and would serve only merges of one input.

## Why an upload still misses

An add is 2,815 bytes, or 3,129 with its statistics in a string, as the benchmark and the Java client send them. The best
of 40 or 60 warm rounds, in thread CPU time:

| for one add | µs |
| --- | --- |
| Jackson only steps through the tokens | 4.5–5.7 |
| Jackson only unescapes the string | 3.2–3.8 |
| parsed into columns and digested, `stats` as an object | 8.4–10.0 |
| the same, as a string | 12.0–13.6 |

So Jackson alone needs 16 to 19 of the 34 core-seconds that are left beside the plan and the commit. A profile of the
whole process had 49: parsing 24, compiling 5, sorting and writing 3.5, the collector 2.6, HTTP 2.2, copying into the
sort's buffer 1.8, and the rest for start-up, tasks and the commit.

| option | result |
| --- | --- |
| five sorts at once, each on its own thread (`cdbcdf8`) | 16.7 s against 17.5 s at 5M files, and some spilled. Removed |
| a digest loop for each kind, and fewer loads and stores for each value | 13.2 and 13.4 µs against 13.2. Not kept |
| huge pages | 17.4 s against 16.7 s |
| the Java client sends `stats` as an object | not built: without parsing it, a caller's text could add fields to the action |
| another JSON library | not measured. One twice as fast as Jackson would still leave 40 core-seconds |

Any coordinator takes any task's result, and workers that hand in runs avoid the cost.

## Why the lead over Kernel stays at three

Of 27 core-seconds in both processes, start-up included, 8 are compiling and 2 are making the entries. Two new JVMs
share four cores here, while Kernel's one busy thread leaves three to its compiler. With 16 tasks in place of 300 the
merge took 4.4 and 4.7 s, against 5.7 and 5.6. The comparison keeps 300, as in the main job.

## Small requests during a merge

The guess was that the sequencer or the checks of results held them up. It was mostly the load: its pauses of 60 to
80 ms, and its workers, in the process that times commits.

| 60M files, a short window around the merge; p99 in ms | commits | small plans |
| --- | --- | --- |
| dated, on disk, commits only, one load process | 138 | |
| the same, workers in their own process (`bench drive --worker-shards 1`) | 27 | |
| flat, store in memory, the whole load, workers in their own process | 17, 15 | 50, 48 |
| the same, and checks of results give way to urgent work. Not kept | 14 | 58 |
| dated, on disk, `bench job --duration 36s`, load average 80 | **115**, **153** | **127**, **2,224** |

In the run with 2,224 ms the machine was short of memory, and read up to 2.5 GB/s from its disk. One more such run, during
which the kernel killed another process for memory, had 6.8 s and 17.6 s. Three later runs on a quiet machine [met both targets](#against-the-first-version).

## Compaction at full rate

At 2,502 commits a second on 5M files, compaction took 8% of the coordinator's samples and checkpoints 8%. Reading the
commits took 26%, and looking their paths up 19%. Compaction is not what limits the rate, so its policy stayed.

## Release 0.1 against `66d9283`

The job for 45 s around the merge, and `bench commits --warm-up 45s --duration 20s`. Dated runs alternated; the others ran
[at once](../verification/bench/README.md#comparing-two-commits) on the busy machine, so compare only within a row. The newer commit is `681d2d7` for dated paths, `96e8119` for flat ones, and `d09c55f` with that change for hashed ones.

| | layout | `66d9283` | newer |
| --- | --- | --- | --- |
| small plans, worst class, p99 in ms | dated | 40, 41, 55 | 47, 41, 71 |
| | dated, at once (`d09c55f`) | 82, 87 | 53, 57 |
| | hashed | **213** | **194** |
| commit, p99 in ms | dated | 19, 28, 25 | 26, 20, 42 |
| | dated, at once | 30, 49 | 29, 29 |
| | hashed | **302** | **241** |
| merge, s | dated | 4.0, 5.4, 5.1 | 4.8, 3.8, 5.7 |
| | dated, at once | 9.8, **11.4** | 8.9, 9.6 |
| | hashed | **23.9** | **20.7** |
| commits a second | dated | 2,136, 2,212, 2,464 | 2,488, 2,432, 2,604 |
| | flat | **1,107** | **1,254** |
| | hashed | **1,008** | **1,192** |

The job differs by less than the machine does, and the ceiling for commits is 6 to 18% higher.


## Against the first version

The dated job for 45 s around the merge, alternately, with one load generator for both. So short a window weighs the merge
seven times as much. The machine was otherwise quiet, but for the soak and its checking on six other cores.

| three runs each | `first-version` | `e8d1c3b` |
| --- | --- | --- |
| small plans, worst class, p99 in ms | 917, 1,112, 2,857 | 39, 37, 40 |
| commit, p99 in ms | 150, 324, 139 | 19, 17, 19 |
| merge, s | 5.4, 6.0, 6.2 | 4.3, 4.2, 4.4 |
| peak RSS, MiB | 963, 923, 912 | 865, 863, 866 |
