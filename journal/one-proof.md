# One proof, shared by all who wait

## The problem

Nearly the same questions were listed four times: for reads and for writes, each side by side and in turn. Reads and writes shared only two of them.
Two layers hedged: the shared checks sent a read again after a third of its usual time, and the scheduler below sent each of those again if it was late. Each GET also took two threads.
The main job made 1,230 reads a second, about 17 for a plan, and more with each coordinator.

## The design

`TermProof` has the eight questions, and says which of them a read and a write ask. `SharedRead` runs one question for all who wait.

- Whom a read serves is fixed before it begins: all who have asked, in the same term, about that slot or an earlier one. So no request rests on a read that began before it.
- A read that fails says nothing more. A reader then probes, and a writer asks the same questions for itself, about its own slot.
- The next read is the hedge, so the scheduler adds none, and makes the call on the read's own thread. It supplies the store's latencies, and one budget for the process, which only answers refill.
- A read is repeated after half the median time only on a busy table, on a store whose times vary, with connections to spare. Otherwise it must be late.
- A read's five checks now begin after the sequencer's word. The one for the slot always did, so the slowest ends hardly later.

The S3 client's attempts stay where they are. They follow a failure or a timeout, and never overlap.

A wait can hold reads of any owner and subject. So the two questions on whether a term has ended can later be asked once for all of a coordinator's tables, by changing only who owns their `SharedRead`.

## The sequencer proves for its followers

A follower gets too few reads to share much, so nearly each of them hedges alone. At the sequencer, all reads and the checks of 50 writes a second form one stream.

So once a follower has the sequencer's word, it asks a second question, and computes its plan meanwhile. The sequencer asks the five questions about its own last slot, which must be no older than the follower's.
These requests begin after the read arrived at the follower, so no check rests on a timer. The sequencer answers only a caller whose object it has found in its own store, as for its word.

- Each reply about slots has a header that offers proofs. 0.4.0 sends none, and is never asked.
- Without a yes in 150 ms, the follower asks the store itself, and goes on doing so for a second. So a sequencer that is busy, frozen or has lost its store costs time only.
- Proofs take at most half of the lane `followers`. Beyond that they are declined at once, and the load goes back to the followers.
- One question for both the slots and the proof was not built: the plan could not run beside the proof.

## Numbers

`DistantLoad` in simulated time: 50 reads and 50 commits a second for 60 s, with the distant profile's times and stalls. It has no processor, no background work, and peers that answer at once.
Each row is one run of one seed, so about 3,000 reads, and the commits' p99 is mostly noise. Times are p50/p99 in ms.

| Who proves | Coordinators | GETs a second | Reads | Commits |
| --- | --- | --- | --- | --- |
| Each, with the four lists | 8 | 1,187 | 35/63 | 121/214 |
| Each, with one proof | 3 | 789 | 39/64 | 121/230 |
| | 8 | 900 | 38/68 | 123/215 |
| **The sequencer** | 3 | **554** | 41/66 | 122/223 |
| | 8 | **550** | 41/66 | 121/199 |

So half the requests cost a median read 6 ms. The reads of a question are spaced by a share of the median time, first until a waiter has one under way, and then as hedges. With the sequencer proving for three:

| After a write | A read | Beside a write | GETs a second | Reads | Commits |
| --- | --- | --- | --- | --- | --- |
| 0.125; 0.5 | 0.5; 0.5 | 0.75; 1.25 | 554 | 41/66 | 122/223 |
| 0.25; 0.5 | 0.5; 0.5 | 1; 1.5 | 527 | 41/64 | 125/224 |
| 0.25; 0.6 | 0.6; 0.6 | 1; 1.5 | 485 | 44/69 | 124/206 |
| 0.4; 0.5 | 0.4; 0.5 | 1.25; 1.5 | 522 | 39/63 | 127/218 |

Those runs had a milestone after each slot. With copies of slots:

| After a write | A read | Beside a write | GETs a second | Reads | Commits |
| --- | --- | --- | --- | --- | --- |
| 0.125; 0.5 | 0.5; 0.5 | 0.75; 1.25 | 574 | 41/67 | 82/162 |
| 0.125; 0.5 | 0.4; 0.5 | 0.75; 1.25 | 598 | 39/60 | 82/140 |
| 0.125; 0.5 | 0.3; 0.5 | 0.75; 1.25 | 637 | 36/59 | 82/147 |
| 0.25; 0.5 | 0.4; 0.4 | 1; 1.25 | 622 | 38/58 | 84/146 |

The second is kept, with 1 in place of 0.75 beside a write, for some room under 600. `ChecksUnderLoadTest` holds it to 600 GETs and 70 ms.

That test also showed a commit that waited 10 s. In a process without background work, the pruning of 500 milestones ran between the answers to two slots. It now follows all of them.

### With real processes

`bench job --profile distant --files 300K --columns 12 --warm-up 20s --duration 25s`, without merges and large plans, on three coordinators of three cores. Each row is one run, in this order, and every answer was right.
Other work overloaded the machine from the second run on, as MinIO's own times show. So these runs compare requests roughly, and waits not at all. An earlier run with the sequencer's proof was cut off by its time limit.

| Who proves | MinIO's own p99 | GETs and HEADs a second | One identifier, p50 | Worst class, p99 | Commits |
| --- | --- | --- | --- | --- | --- |
| Each, with the four lists | 17 | 1,199 | 43 | 71 | 137/218 |
| Each, with one proof | 122 | 666 | 74 | 233 | 192/425 |
| The sequencer | 63 | 414 | 79 | 208 | 188/362 |
| Each, with the four lists | 152 | 820 | 74 | 199 | 193/360 |
| Each, with one proof | 74 | 704 | 70 | 222 | 181/372 |

The first row is at 71 ms already, and the simulation adds 3.

## With tenures

A read now asks four questions, and a write one after its PUT. The requests that this frees go to a read's first look, which is where they buy most.
With three coordinators, in simulated time as above:

| After a write | A read | Beside a write | GETs a second | Reads | Commits |
| --- | --- | --- | --- | --- | --- |
| 0.125; 0.5 | 0.4; 0.5 | 1; 1.25 | 499 | 37/59 | 78/142 |
| 0.2; 0.5 | 0.2; 0.35 | 1.25; 1.25 | 579 | 31/51 | 78/141 |
| 0.2; 0.5 | 0.2; 0.4 | 1.5; 1.25 | 554 | 32/51 | 79/154 |

The last is kept, with 1.25 beside a write. A smaller model of the same queues tried spacings that grow with each read of a waiter, and ones that shrink. At equal numbers of GETs, all were within 2 ms at the p99.

**The proof beside the slots.** A follower used to ask for its proof once it had the sequencer's slots, and had applied them. It now sends both questions at once, which takes a call between peers and four wake-ups of threads off the read's path.
The proof is then of the sequencer's last slot when that question arrives. A later slot that the read meets was confirmed later still, which is the argument by which a backlog of reads already shares a proof.
The simulation's peers answer at once, so it shows no gain, and the change was not timed alone.

**A wrong guess.** At ten times the rates, all plans of some 60 ms would end together, 100 to 130 ms after the first. That looked like the wider spacing for scarce connections.
But in simulation neither that load nor 120 slow foreground calls made them scarce. Commits went on meanwhile, and the followers were mostly proving for themselves, so the wait is probably for the sequencer's slots. It was not found.
