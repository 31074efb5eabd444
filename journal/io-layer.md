# One scheduler, one block cache, one keeper

On a store with Amazon's times, one stalled request held up every commit and plan behind it. With 2% of requests 1.2 s late, a healthy sequencer was
deposed. Three pools shared 96 connections, none was kept for the log, and the caches lived in the S3 module, where the simulation never ran them.

The measured figures are single runs of `bench job` at 3M files with three coordinators, on a shared machine of 32 cores whose load average was 25 to 140.
They show a direction and little more. Nothing was run at 60M files.

## What each step gained

Each pair is a commit and its parent. The pairs cannot be chained, since the sequencer and the reading of older versions changed between them.
The first pair ran on any core for 75 s, and the others on 18 cores of their own for 45 s.

| step | store | small plans p99, ms | commits p99, ms | older versions p99, ms | merge, s |
| --- | --- | --- | --- | --- | --- |
| The scheduler, under the serial sequencer | distant | 492 → 423 | 493 → 324 | 1,387 → 728 | 18.3 → 22.6 |
| | narrow | 244 → 258 | 166 → 185 | 543 → 363 | 10.5 → 9.9 |
| The block cache above it, and the keeper | distant | 116 → 102 | 305 → 203 | 742 → 524 | 17.0 → 11.3 |
| | narrow | 203 → 83 | 295 → 234 | 522 → 352 | 10.7 → 8.2 |
| Small runs fetched during their adoption; no merge | distant | 96 → 66 | 178 → 193 | 104 → 93 | |
| | the same again | 81 → 75 | 172 → 187 | 112 → 77 | |

The narrow store has no tail, so hedging has nothing to gain there, and the first step paced nothing yet. The second step brought hedged ranged reads, pacing and
the keeper at once, and they were not measured apart. It is also larger than those explain on the distant store's commits, so part of it is probably noise.

In the last step commits were 15 ms slower both times. The difference lies in their wait for earlier slots, and its cause was not found.

A directory passes through neither decorator. Around the second step, in two alternating runs of 15 s at 1M files, its plans had a p99 of 47 and 69 ms before, and 36 and 46 after.
Commits had 26 and 34 before, and 30 and 32 after.
With `--memory 256MiB` on the distant store, merge included, VmHWM was 236 MiB, and plans had a p99 of 147 ms.

With a relay that made 2% of requests 1.2 s late, and six writers for 60 s, f3ecdf3 had one takeover and commits had a p99 of 837 ms. With the scheduler there was none, and 285 ms.

**The code did not get smaller.** The cache and the keeper added 1,604 lines and removed 1,635. The scheduler is new. `isRemote()` is still asked by the log's readers, the planner's cost
model and vacuum, where a directory truly differs. The memory cache of decoded sections, the recent entries and the indexes remain caches of their own.

## How a call gets its class

| option | why, or why not |
| --- | --- |
| A parameter on every call | Open runs are shared by plans and compactions, so it would pass through every cursor and decoder |
| A view of the store for each class | The same, since a shared run holds its store |
| **A value on the thread, which `Cores` passes on** | Chosen. A dozen places set it |

The danger is that background work does something that the foreground waits for. So the class is set around the merge or the sweep alone, never around a proposal, and a plan does not wait for a block that the background has claimed.
A deadline belongs to the class. A request's own deadline does not reach the store.

## Hedging

Each copy runs on a thread of its own, because the S3 client blocks and the caller must be able to leave. The copies of a ranged read write the same bytes to the same place, so a hedge needs no second buffer.

These figures are from the scheduler in simulated time, against the distant store's model (`IoSchedulingTest`).

| calls | rule | p99, ms | further requests |
| --- | --- | --- | --- |
| 20 reads a second | early: at 1.25 times the median, while the budget is half full | 72 | 30% |
| 400 reads a second | the same | 88 | 11% |
| 400 reads a second | **at the p95** | 94 | 6% |
| 50 writes a second, 2% of them 1.2 s late | **at the p95**, up to three times | 171, and 274 at most | 7% |

Early hedging was built for the reads that prove a plan current, and removed. Those reads overlap each other already, and each serves all the plans that came before it.

One hedge is not enough against takeovers: with 2% late, both copies are late once in 2,500 calls, which is every minute on a busy log.

A refused create may have met its twin. The S3 store's token cannot tell, since each copy has its own. So the log's creates read the object and compare bytes, and other creates are never hedged, because some rely on telling equal bytes apart.

## Pacing

Previews used to rest for twice each step, which paced one kind of fetch. The budget now covers fetches, index builds that nobody waits for, and compaction. It needs a usual latency that an overload does not spoil.
That follows the medians of nine calls down quickly and up slowly. In the model of a 66 MB/s link with twelve fetchers, the log's reads had a p99 of 43 ms and the fetchers got 47 MiB/s.
Unpaced, their twelve requests would be a queue of 190 ms. On the distant store's model, whose noise could pass for congestion, they averaged 200 MiB/s in their first ten seconds.

Workers make no calls to the log, so they are not paced. The floor rises with the time that work has waited, and not with the size of the backlog.

## The last request under a plan

After the second step, the slowest 1% of small plans spent 42 to 73 ms waiting for the store. A log of who read what showed why. In 45 s, plans on each follower fetched about 25 new runs
themselves, one for every checkpoint or small compaction, and about ten new bitmaps. The keeper learned of a run from the same slot as the plans did, so it could not win.

| option | why, or why not |
| --- | --- |
| Plan on the inputs until the output is here | Their dead rows are not followed after adoption, and cleanup may take stored inputs early |
| Make the checkpoint wait for followers, like a large compaction | A busy table's commits wait for checkpoints |
| **Show the run while its slot is written** | Chosen. A PUT takes longer than a GET, nobody waits, and only speed depends on it |

Followers ask the sequencer about 50 times a second while a checkpoint or a small compaction is due.

## The details as built

### The scheduler

A process sends its calls to S3 through one scheduler. Each call has a class, and waiting calls go in this order.

| class | is | starts while fewer calls than this are in flight | deadline |
| --- | --- | --- | --- |
| log | writes of slots, and the small reads that find the log's end | 128 | 3 s |
| foreground | what a request or a command waits for, including checkpoints and copies of small runs, such as a merge's results | 80 | 2 min |
| fill ahead | copies of larger runs to the local disk | 48, or up to 72 beside the calls of its table's log | 30 s |
| upkeep | compaction and cleanup | the same | 2 min |

Each call holds a thread, so a small `--memory` allows fewer: 48, 30 and 18 at 256 MiB.

**Shares.** One table's log holds at most twice as many calls as are free. Hedges stay out of the top quarter. So does a table whose log
has had no answer for 150 ms, but for one call, and after half a second the classes of other tables divide what it leaves. The last
place is for calls outside all tables.

**Hedging.** Reads, listings and uploads of the first two classes are sent again if they take longer than 95% of recent
ones, up to three times. The log's writes are sent again sooner, at a quarter more than their median. The first answer counts. Calls of more than 1 MiB are sent once. A small foreground read is sent twice at once while the budget is half full. The budget for hedges is
5% of the answered calls plus five a second, and a store that
answers nothing earns none. The log's writes have a budget of their own, with 12 a second. A hedged write that is refused reads the object, since it may have met its twin.

**Pacing.** The last two classes share a budget of bytes, which starts at 64 MiB a second and grows by a quarter for each second that
work waits for it, or [faster](empty-disks.md) while the log has not been slow. It is halved when a third of the log's calls of 200 ms are in groups that take twice the usual time, down to 4 MiB a second. That floor rises
while the backlog lasts. Workers do not call the log, and are not paced.

Amazon allows a prefix 3,500 writes a second, and counts each deleted key as one. So a process deletes at most 2,000 keys a second from a bucket,
and a vacuum of a million files takes over eight minutes. Each second in which a write is throttled halves that rate, down to 125. It regains 50 a second.

### The block cache

Ranged reads of S3 go through the local disk in blocks of 256 KiB. Sequential readers get up to 8 MiB fetched ahead of them, in
parallel, and a process keeps the parts that it uploaded. With no room for blocks, reads go straight to S3 and are much slower.

A plan fetches what it lacks with up to 64 requests at once. A run of up to 4 MiB comes whole, in one round. A larger one takes
three: footers, indexes, then paths or statistics.

For reads of older versions, a process also keeps the slots and the bitmaps of dead rows that it has seen. The oldest go first
once they take a sixteenth of `--spill-cap`, or number about 50,000 with 1 GiB of memory.

A coordinator compares the runs that it should hold with those that it has. It copies what is missing to the byte, in requests of 1 to 4 MiB.

| runs | what is copied | when |
| --- | --- | --- |
| live runs | the heads of their indexes; then paths, filters and footers; then the indexes, column by column; then keys | smallest first, as far as `--spill-cap` has room |
| the results of open merges | the same, and the indexed columns of a run of up to 4 MiB | as they are handed in |
| a compaction's output of 16,384 rows or more | the same | before it is adopted. The sequencer waits for up to half a second, plus 10 s for each million rows |
| a smaller output, or a checkpoint's | all of it | while the slot that adopts it is being written. The sequencer waits for nobody |
| runs of idempotency keys | filters and footers | after the live runs, so that a takeover need not fetch them |

A directory needs neither the scheduler nor the block cache, since the kernel does their work. A coordinator reads the live runs' paths once, so that the
page cache holds them, unless they would fill half of `--spill-cap`.
