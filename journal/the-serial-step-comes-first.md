# The serial step comes first

## The problem

At ten times the rates, a sequencer that had fallen behind did not catch up. On two cores, the kernel's scheduler statistics showed its serial step computing for 3.3 s and waiting 19.6 s for a core.
Each commit was prepared as it came, a thread that had waited 100 ms for a [turn](turns.md) went ahead without one, and folds ranked with compactions. Commits then polled for those folds, holding their places in the lane.
A merge's commit was sent back by each compaction and each other merge, and on its sixth try was decided whatever was left. That once stopped all commits for 3.8 s.

## Cores

A draft takes a turn at once, and cheap and costly work have one fewer while it runs. Folds do the same, up to half of the cores. All of a small commit's preparation now needs a turn, where only its look-up did.

Going ahead after 100 ms existed because a holder may be blocked, even by the waiter. But it judged the waiter, so an overload set every thread running. Now the holder is judged: its turn lapses after 100 ms without a slice's end.
A sleep or a wait for a semaphore gives the turn up. Work of 8 to 24 ms still goes ahead after 4 ms, since it is mostly small plans in cold code, and has had a turn before.

Not built:

- **A drafting thread.** One for each table is thousands, and one for all lets a table's slow store stop the others. The rank belongs to the step, on whichever thread takes it.
- **Priorities of the system**, for the reasons in [turns](turns.md). So the step still shares the cores with the collector, the compilers, HTTP and the S3 client.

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

- A draft still waits for the store if a run that has arrived since the preparation is not on the disk, and the same goes for bytes evicted since.
- Commits of fewer than 32,768 paths, restores, vacuum's claims and adoptions are still decided on their sixth try.
- Commits wait parsed, at the sequencer, and are forwarded one by one. Compactions run on the sequencer unless a worker takes them.
