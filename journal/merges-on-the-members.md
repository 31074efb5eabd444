# Who looks a merge's paths up

## The problem

[At 600M files](shared-cache.md#on-50-machines), three merges of 2M files took over two minutes, and the commits' p99 went from 263 ms to 6.5 s. The sequencer looked up all 12M paths, and a successor began again.

## The question for a cluster

One machine holds a fiftieth of that table. There a merge's removes lie close together, and a few coordinators keep all of it, so nothing is borrowed. Its one MinIO is also starved by three merges.

**With the look-ups on the members, do commits and plans at 600M files keep their targets during three merges, and through the sequencer's death? If not, what do they wait for now?**
And with every answer checked, do plans a second grow 3.5 times from 4 to 16 members? The smallest cluster that answers this is the earlier one: the table needs sixteen disks.

## The design

| work | who does it | not chosen |
| --- | --- | --- |
| A task's removes | The coordinator that receives the result. It stores the rows with it. They lie in the task's own range of paths, so sharing a pass gains nothing | The sequencer, [as before](merge-on-an-object-store.md#who-looks-the-paths-up) |
| The adds, and paths named twice | The coordinator that receives the commit, in one pass over three slices | Each result's receiver: adds lie anywhere, so that is 300 passes over the filters. A range for each member, which needs a new route |
| Getting it to the sequencer | One stored object, which a successor can read too | A message: 2M scattered rows are 4 MB, about the limit of one |
| The conflict check | The sequencer, which follows the log while the merge is open | The commit's receiver, which would read the log since the plan |

Smaller changes came with it, and none was timed alone. New small runs are compared with a merge together, not one by one. The conflict check remembers its slot, where it had searched the log in the sequencer's turn.
A merge is sent back from its turn less readily, since each try empties the pipeline. It lands once the sequencer has indexed its results. Its plan borrows the sampled pages, not all between them.

## On one machine

12M files with five columns, the distant store, three coordinators on three cores each, 500 commits a second and three merges of 1M. One run each under a profiler; every answer was right.

| | merges' commits | small plans' p99 | commits' p99 | peak RSS |
| --- | --- | --- | --- | --- |
| before | 5.7 to 6.6 s | 326 ms | 846 ms | 1,059 MiB |
| after | 1.9 to 2.5 s | 4,686 ms | 3,781 ms | 1,032 MiB |

The second run's tail is one stall of 3 s as the tasks began, in which a slot took 1.6 s to write. Its cause was not found.
Both runs had full collections of 100 to 200 ms, up to two a second, which the JDK forced when direct memory ran out. Nearly all of that was allocated for peers' long replies, which are now read into the heap.

## On 50 machines

The rig of [the earlier run](shared-cache.md#on-50-machines), for 324 core-hours. Runs A to C had a profiler. Each was made once, on the table that the last had left.
Easier than production: five columns, no large plans, page caches as large as the disks, 3,000 writers on four machines, and no parity in the store. Machines differ in speed by up to a factor of two.
Other work on plans landed in between, so the calm gain is not this design's alone.

| p99 in ms: small plans; commits | calm | during the merges | afterwards | merges took |
| --- | --- | --- | --- | --- |
| earlier | 209; 263 | 710; 6,550 | | 129 to 145 s, with a kill |
| A: look-ups on the members | 113; 340 | 465; 609 | 411; **17,007** | 35 to 50 s |
| B: and runs named by a digest | 127; 214 | 503; 696 | 200; 250 | 31 to 33 s |
| C: the same, the sequencer killed during the merges' commits | 158; 218 | 337; 462 until the kill | **838; 7,561** in the 36 s from the kill, then 814; 15,737 | 98 to 203 s |
| target | | 120; 250 | | |

Plans in A to C are ranges and prefixes, usually the worst class. Over all of B's two minutes the p99s were 348 and 514 ms. All 430,420 answers of A to C were right, and the peak RSS was 973 MiB.
A merge's plan took 2 to 5.5 s, where it had taken 6 to 13. **The targets are still missed.**

- **Blaming the look-ups was half right.** In A, commits collapsed only once the merges had landed. The table then had about 1,000 runs, and each commit carried the ids of all that its receiver had asked.
  The sequencer hashed and held them for each waiting commit, and spent a third of its time collecting garbage. A commit now names them by a digest, and a merge's results count as at hand at once.
- **While tasks run, the members are short of processor time.** For 14 s, the slow plans wait about 100 ms each for the processor and the store, and 60 for peers.
- **A successor does not work off its backlog.** In C it took 24 s, while it repeated look-ups for the waiting commits. The likely cause is that digests are kept in the cache, which those look-ups churn.
  Keeping the last few hundred outside it is the next thing to try. Merges' commits also waited up to 49 s for the store. When two landed, the table changed hands again, and commits did not recover before the run ended.
- **Run D was worse.** It repeated C after a restart. Commits backed up from the merges' tenth second, before the kill, and the table changed hands three times: the p99s were 1.3 and 34 s.
  The machine that probably sequenced at first was lost with its logs, so the cause is unknown. D's check did not finish.
- One commit in a hundred removes 450 files, which is probably why the slowest calm commits spend 100 to 300 ms on the local disk.
- A member that restarted empty during C was ready after 80 s (target 60).

| 60M files, Arrow, 80 clients for each member | 4 members | 8 | 16 |
| --- | --- | --- | --- |
| small plans a second | 1,783 | 4,741 | 11,407 |

Each is 20 s after 70 to 80 s of warm-up, and every answer was checked and right. The ratio of 6.4 flatters: all began on empty or nearly empty disks, so four were probably still filling theirs, and the sixteen had theirs in memory.
The earlier 7,370 was with half as many clients.

The merge at 60M files on a directory, and the table of four times the spill cap, were not timed after these changes.

The repeat's record was judged afterwards. Of 127,310 requests, none got a wrong answer and 17 got none. Those that the report lists were merge tasks whose writes to the store timed out.
