# The serial step comes first

## The problem

At ten times the rates, a sequencer that had fallen behind did not catch up. On two cores, the kernel's scheduler statistics showed its serial step computing for 3.3 s and waiting 19.6 s for a core.
Each commit came in a call of its own and was prepared as it came. A thread that had waited 100 ms for a [turn](turns.md) went ahead without one, and folds ranked with compactions.
A merge's commit was sent back by each compaction and each other merge, and on its sixth try was decided whatever was left. That once stopped all commits for 3.8 s. `bench backlog` is the load that showed it.

## A commit's roofline

For ten files of 40 columns: 25 KB of JSON, and 12 KB in the slot. These are estimates from the sizes, and from what like code does here.

| Where | Work that cannot be avoided | Floor | Measured at 500 a second, 12 columns |
| --- | --- | --- | --- |
| Receiver | one request and reply; parsing; 17 paths in about 100 filters; five pages for the removes | 0.3 ms | |
| Sequencer, side by side | decoding 12 KB; the runs that the receiver had not asked | 0.03 ms | 0.37 ms |
| Sequencer, serial | 17 paths in the commits in flight; the key; the next state | 0.02 ms | 0.28 ms |
| Sequencer, the log | a share of two PUTs and their checks; 24 KB sent | 0.05 ms | 0.45 ms |
| Sequencer, upkeep | ten rows folded, indexed, and compacted about four times | 0.15 ms | 0.5 ms |

The measurement is a profile of 15 s on three quiet coordinators of four cores with 40M files, with batches and before the other changes below. The collector took 0.36 ms more.
So four cores could sequence over 10,000 commits a second, and the serial step is no limit if it gets a core. The wait's floor is a PUT and a GET, about 80 ms.

## What was built

Real runs had a machine on which a quarter of the processor time was stolen, so most of these were chosen by profiles and by counts, and **were not timed alone**.

**Batches.** A follower sends up to 64 small commits in a call, with at most 16 calls open, spaced over a round trip. A batch holds whole messages, each with its term and key, so repeats and late arrivals needed no new argument.
One envelope for all would save a little more, but one commit that cannot be encoded would then fail the others. A sequencer announces batches in its replies, which release 0.4.0 never does.
`bench commits --profile distant` with 400 writers, 1M files and three coordinators of two cores made 485 commits a second against 120, in one run each. The store was starved in both, and more so in the second.
HTTP took 3% of the sequencer's samples in the first, against 12% in an earlier profile of another load.

**Admission.** The open calls bound a backlog, which waits at the followers. The sequencer also prepares nothing while 512 proposals wait for a draft.
A wait for checkpoints now holds one thread for a batch. Only a commit that the sequencer received itself holds a place while it waits, which keeps new ones unparsed.

**A draft that does not grow with the tail.** In a backlog the draft took about 1.4 ms for each commit, nearly all in a dozen passes over up to 2,500 unfolded runs. So the further behind, the slower.
A list of runs now hands an exact table of its inline paths on to its successors (`RunList`). That replaces the [filter of run numbers](commit-rate.md), which also left every older run to ask after one hit.
I had rejected a hash table because of removal and of views for each draft. Neither is needed: it only grows between two changes of layout, and each state knows how long its part is.

**Turns that hold.** With 200 places and four turns, the queue for a turn is longer than 100 ms, so everybody went ahead, and 18 threads stood in line for four cores.
A waiter now goes ahead early only if the holders are stuck. The receiver's look-ups take a turn too. Drafts and folds never wait for one.

**Large commits.** After its first pass, a large commit holds the layout: compactions of files and of removal records, and other large commits, wait in order, for 30 s at most. Folds go on.
[An earlier entry](busy-sequencer.md) rejected this because runs pile up. They do so only for the catch-up. Small commits wait from its ninth preparation on, and after the sixteenth it gets `busy`.
The forced try had hidden commits that are never prepared, such as one whose read has expired. They now count as ready for their refusal.
Small commits in flight behind a merge then opened its 600 runs in the draft, at 4 ms each, because only probes were counted. Opening a run now counts as 150.

**The log from the local disk.** Three merges' commits took 12 to 26 s, with a mean of 8.7 s at the store. The profile showed the sequencer fetching its own slots.
The cache admits by frequency, so under pressure it drops a new slot first, and the conflict check read the log about as fast as it grew. Checkpoints did the same. Both now read the copies on the local disk, which an heir has too.

**Fewer slots on a busy table.** I expected to pay latency for fewer requests. But a commit waits for the slowest slot before it, so it gains both. In simulated time, with the distant store's waits, one run each:

| Commits a second | Slots in the time of a write | p50; p99, ms | Requests a second |
| --- | --- | --- | --- |
| 50 | 14; 7; by load | 82, 139; 85, 160; 83, 142 | 590; 552; 595 |
| 150 | 14; by load | 98, 195; 90, 265 | 941; 769 |
| 500 | 14; 7; 4; by load | 105, 263; 95, 274; 91, 251; 92, 265 | 994; 828; 624; 621 |

"By load" goes from 14 to 4 as the proposals in flight go from 5 to 20, with 30 ms between slots at most. The runs were short, so one stall sets a p99.

## Towards 3,000 a second

In simulated time, where computing is free, 900 writers made 3,100 commits of 12 KB a second through two followers, over 3.5 s. A tail of 64 MiB in place of 32 gave 2,900 over 4 s, so the tail was not the limit.
On three quiet coordinators of four cores, with 3M hashed files of 40 columns, the rate was 1,521. The followers were the limit: half of their samples went on asking the stored runs, of which there seemed to be about 300.
Fifteen folds came each second, one job at a time merged them, and every ten seconds no job began until the slowest had ended. Three now merge folds at once, and short jobs go on beside a slow one.
The next run, with others' changes too, made 1,779, and the sequencer was the limit. **The aim is missed.** Its profile before was flat: the collector 25%, compaction and indexes 17%, preparing 11%, the draft 10%, the store's client 11%.

## What became of the backlog

The load of `bench backlog` on 80M files, with coordinators of two cores, on a host that stole 15 to 30% of the processor time. One run each, with others' changes too, and answers not checked.

| Build | Before the merges | Takeovers under the load | Over 3 s behind | Behind at the end |
| --- | --- | --- | --- | --- |
| before | never caught up with the cold start | 6 | 111 s | 7,911 |
| after | caught up in 12 s | 1, for the freeze | 75 s | 5,261 |

**So it still fails there**, where 10 s are allowed. The spiral of takeovers is gone, but the successor made only 70 to 240 commits a second while it also served merges' tasks and compiled its code.
In a second run, with a profiler, its draft took 3% of its samples, and commits still waited 740 ms for it and 430 for their slot. I take both for waits for a core, but did not measure that.
A commit then takes twice what the [write window](overload.md) allows, so each coordinator's window shrinks towards its least 16, whatever room the sequencer has. That gives about the 45 a second that each passed on.
The window's floor has since become 128 outside an overload, which is untimed. Next to try is a higher priority for the draft, where the system allows one.

## What lost

**A rank for the draft inside the scheduler of turns** (`ad1b1a12`), with **an intake of 128 places** (`cf65af02`). The wait for the draft fell from 194 and 261 ms to 16 and 18, but commits a second fell too, from 746 and 667 to 682 and 538.
Cheap turns had moved from a semaphore to a monitor, and a draft that keeps up made smaller slots. The intake also needed a rule against filling the very lane that its waiters came back through.

**The system's priorities.** Without privileges a thread can only lower its own, so all but the draft would have to be lowered, the whole process against its neighbours. Not tried.

**A thread of its own for the draft.** It would get no more of a core than a pooled one. One for each table would be thousands, and one for all lets a slow table stop the others.

**Compaction on followers.** Merging and indexing took 7% of the sequencer's samples at ten times the rates, and the followers, which serve the plans, were nearly as busy. Not built. Workers take the large jobs, if there are any.

## Left

[A later entry](working-a-backlog-off.md) has what then ended the backlog, with compaction on followers and a warm heir.

- A large commit still empties the pipeline once, and may do half as many probes in the draft as it has paths. The longest pause between acknowledgements was 0.65 s.
- Its catch-up with removal records that came after its results were gathered is one pass on one core, about 0.8 s for 1.3M files.
- Commits of fewer than 32,768 paths, restores, vacuum's claims and adoptions are still decided on their sixth try.
- An heir has the data but not the compiled code of a sequencer.

## What gives way to what

- A small commit that has waited 10 s where it arrived gets `busy`. Any other call queues at the sequencer as its client's, and keeps its time limit and its class of calls to the store.
- While commits or plans queue at a coordinator, a merge's tasks get one place there.
- While a large commit catches up on its look-ups, compactions and other large commits wait. Small commits wait only if they outrun it eight times.
