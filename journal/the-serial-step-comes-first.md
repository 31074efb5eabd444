# The serial step comes first

## The problem

At ten times the rates, a sequencer that had fallen behind did not catch up. On two cores, the kernel's scheduler statistics showed its serial step computing for 3.3 s and waiting 19.6 s for a core.
Each commit was prepared as it came, a thread that had waited 100 ms for a [turn](turns.md) went ahead without one, and folds ranked with compactions. Commits then polled for those folds, holding their places in the lane.
A merge's commit was sent back by each compaction and each other merge, and on its sixth try was decided whatever was left. That once stopped all commits for 3.8 s.

## Cores: tried, and taken out

The commits "Give the serial step and folds the first claim on the cores" and "Leave cheap work half of the cores beside drafts and folds" hold this design.
A draft took a turn at once, and other work had one fewer while it ran. Folds did the same, up to half of the cores. All of a small commit's preparation needed a turn.
No waiter went ahead after 100 ms. Instead a holder's turn lapsed after 100 ms without a slice's end, and a sleep gave it up.

`bench commits --profile distant --coordinators 1 --writers 600 --files 1M --layout hashed`, four cores, 12 s after a warm-up of 25 s, in the order shown.
The machine's other cores were overloaded, and both builds were still warming up. "After" is the first of those commits together with the admission below. The draft's times are of the last 5 s that each run reported.

| build | commits a second | mean wait for the turn, ms | the draft computed; waited for a core, ms |
| --- | --- | --- | --- |
| before | 746 | 194 | 638; 1,591 |
| after | 682 | 16 | 778; 827 |
| before | 667 | 261 | 744; 1,876 |
| after | 538 | 18 | 742; 791 |

So the draft waited half as long, but the table took 9 and 19% fewer commits. At 3.6 busy cores that is 5 ms for each, and 3,000 a second need 1.3.
The second commit was not timed. On cores shared with eight times as many other threads, the first also failed to serve a crowd of 400 commits in 10 s.
A load with merges crawled there, but it did so without this design too.

Causes, of which only the last was seen:

- Turns restrain only threads that take them. The compilers, the collector, HTTP and the S3 client got the share that commits gave up, and the draft still waited as long as it computed.
- A draft that keeps up makes smaller slots, and each costs several requests.
- Cheap turns had moved from a semaphore to the scheduler's monitor, where a dump showed 44 threads blocked.

The next try should keep the semaphore, and make slots fuller while the cores are busy. One thread for each table's drafts would be thousands, and one for all lets a slow table stop the others.

## Admission

At most 128 writes are being prepared or wait for a draft. The rest wait in `Intake`, and so do all that a backlog of checkpoints holds back. One job works that backlog off, and its failure refuses those who wait for it.

A write that is next is prepared on its owner's thread, which the server finds in the write's lane. Threads of the sequencer's own were rejected: a hung store would fill the pool that the drafts come from.
The price is one rule. A write that has waited 3 s, or finds no memory, waits on a thread, and such writes can fill the lane that the called ones need. So when nothing is at work, they go first.

A write is dropped for its age only in the intake or the queue, never once a draft has it. The age is the sequencer's 10 s, since a client's time limit is not passed on yet.

## Large commits

After its first pass, a large commit holds the layout: compactions of files and of removal records, and other large commits, wait in order. Folds go on, since small commits need them.
[An earlier entry](busy-sequencer.md) rejected this because runs pile up. They do so only for the catch-up, and for 30 s at most.

It tries the head before it queues, since a try that is sent back has emptied the pipeline. Small commits alone can outrun it, because each of their paths is looked up in all its runs.
So from the ninth preparation it holds them too, and after the sixteenth it gets `busy`. The forced try had hidden two commits that are never prepared: one whose read has expired, and one whose runs cleanup has passed. Both now count as ready for their refusal.

## Left

- The draft and the folds have no rank at the cores, and a thread still goes ahead after 100 ms. Admission and the hold were not timed by themselves.
- A draft still waits for the store if a run that has arrived since the preparation is not on the disk, and the same goes for bytes evicted since.
- Commits of fewer than 32,768 paths, restores, vacuum's claims and adoptions are still decided on their sixth try.
- Commits wait parsed, at the sequencer, and are forwarded one by one. Compactions run on the sequencer unless a worker takes them.
