# The slot and its copy, side by side

## The problem

On the distant store a commit took 135 ms at the median, for three round trips in turn: the slot's PUT, the look at the marker, and the [milestone](milestones.md)'s PUT.
The milestone had to come last, because it only says that a slot is confirmed. And a lost last slot stopped the table.

## The design

A full **copy** of the slot goes into the catalog beside it, and the look follows both. The copy's name states the last slot that was confirmed when it was sent, so it is also a milestone of that one.

A copy can land alone, and nobody can tell that from an acknowledged slot that was lost. So whoever finds one right behind the end of the log **puts the slot back**.
That needs no argument of its own: it is a second landing of the sequencer's write, which the protocol survives at any time. The fence still decides what is in the log.

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where? | Among the milestones, under names that sort with theirs. One listing gives both | A folder of its own: one more LIST for each audit, probe and takeover |
| Which slots are put back? | Those that no other copy states as confirmed, and the one that a running process builds on. A milestone never makes a copy needless | All whose copies are left: the outcome of a restore by hand would depend on when pruning last ran. Or only those without a milestone: a quiet table's last slot could not be repaired |
| What else must exist? | The commit's runs, and some of its files if the table surely needs them | Always the files: a table of entries alone would stop after a mere crash |
| A full store, or no right to write? | The copy stands in for the slot in that process, which stores it before any fence or slot | `busy`: a store that filled between the two PUTs could not be read |
| A directory? | The slot, then its copy. A lone copy then always means a loss | Side by side would save a sync. But followers there trust the sequencer's word without a listing, so one that read a stand-in could get ahead of another |
| Milestones? | At a takeover, at its end, and once the log has been quiet for 250 ms | None: a command that can ask nobody would end the term to read the last slot |
| Pruning? | With that milestone, and else from 32 objects on. Without background work, from 500 | Twice a second: two LISTs, or $26 a month for each busy table |

A store of 0.4.0 goes on with milestones until it is switched. [Tenures](tenures.md) says how a store records which it uses.

## What the model found

The [model](../verification/protocol/README.md) was written after the first draft of the code, and broke it twice. Each now has a test in `SlotCopiesTest`.

- An heir put the copies back, read the log once more, and fenced. But that reading can pass slots which landed late, and end at a lost one whose copy had lain behind a gap. It now lists again until nothing is left.
- A reader took a copy that had vanished for harmless. But it was pruned because its slot is confirmed, so that slot must exist.

It also shows two gaps of milestones.

- If a slot is lost while the next, which was in flight with it, is the milestone's, the log seemed to end before it. The slot behind the end is now required, in both kinds of store.
- If a slot is lost and fenced between its confirmation and its milestone, by an heir that cannot reach the sequencer, it is still acknowledged. Copies close that, so it remains only in old stores.

## What a review found

- The repair [asked for files that the commit had not needed](bugs/lone-copy-stopped-a-sound-table.md).
- A sequencer that had met a lost slot in a full store went on behind the stand-in, and pruned the copy. It now stores its stand-ins before each slot.

## The twin PUT

A slot is sent twice at once, and the quicker counts. A commit now waits for the slower of two such pairs. This is a calculation of 100,000 commits with the distant store's delays, confirmed in order, and with today's later resends.
It has no processor time. Times are p50; p99 in ms, and the price is for these PUTs alone.

| Twin | 5 commits a second | 50 | PUTs a slot | A month at 5 a second |
| --- | --- | --- | --- | --- |
| Before: always, with a milestone | 108; 178 | 114; 187 | 4.0 | $260 |
| **Always** | 74; 133 | 81; 139 | 4.0 | $260 |
| After the median time | 91; 157 | 101; 164 | 3.05 | $198 |
| Never | 92; 188 | 106; 198 | 2.1 | $136 |

Only the first choice can reach 85 ms. It leaves $90 of the $350 a month for all other requests, so tenures must make those few. The twin after the median buys only the tail, for half the saving.
[The bill](the-bill.md) later kept the first choice for busy logs only, and put off the pruning.

`StoreRequestsTest` counts the same requests for a commit as before, in two round trips in place of three. In [the whole job](main-job-after-the-fixes.md#with-slot-copies-and-a-kill-during-the-merge), the median commit fell from 139 to 101 ms.
The budget for twins was 60 a second, and 50 slots a second now want 100, so it is 120.

While a slot is being put back, reads use its copy, but a fence, a root and a repeat wait for the slot.
