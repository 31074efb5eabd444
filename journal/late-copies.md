# Late copies

A request can be held up for any time, and arrive after its merge or its table has ended. Release f3ecdf3 got that wrong
for most kinds of write, while its simulation and its outside check both passed. Neither ever dropped a table, and
the check's mergers abandoned any merge that they did not expect, which hid those that had opened again.

## Where to draw them

| Option | For | Against |
| --- | --- | --- |
| Drop and restore the main table | one model, and large tables are covered | The check traces a version to its request by the sizes of its adds, which a restore repeats. Every rule of both judges would need a table id, and a table that lives for seconds never reaches compaction or cleanup |
| A second name, with rules of its own | the old rules stay as they are | its tables are tiny, and their last versions may be dropped before anyone has read them |

The check and the simulation both use a second name. In the check, a write's number is its key and its author, so the log says which write made
each version. An alteration has no author, so its number is in the retention that it sets. The simulation reads the
slots themselves and misses nothing. It gives three seeds in ten the second name, and late copies of commits, restores and
alterations go to the main table in all. A hundred seeds went from 2.15 to 2.53 million steps.

## That the rules bite

The same 45 s load with ten faults broke no promise on this release. On f3ecdf3 it broke all the new ones:

| Promise | Broken | Checks |
| --- | --- | --- |
| A late copy changes nothing | 314 | 3,311 |
| A request reaches only the table that it names | 1,026 | 4,904 |
| An ended merge never opens again | 105 | 262 |
| A restore is exact | 55 | 91 |
| Epochs | 223 | 735 |

Some of these have one cause: a restore that reaches the wrong table is also inexact.

In the simulation, each guard was taken out alone, and the seeds were run from 1 until one failed. Any change to the
product changes what a seed does, so these numbers show only how soon a fault is found.

| Guard taken out | Seed | Broken promise |
| --- | --- | --- |
| the keys of creates and drops | 4 | every copy gets the first answer |
| the id that a request names | 4 | a write reaches only its table |
| the sequencer's test of that id | 4 | the same |
| the key of an opening whose merge has ended | 4 | a write takes effect once |
| the key of an alteration | 1 | a commit appears once |
| `outcome_unknown` after a forwarded attempt went unanswered | 3 | a refused request writes nothing |
| `outcome_unknown` for a result that the store did not confirm | 18 | the same |
| answering with the id of the table that was used | 4 | an answer is in the log |

## What was still wrong

- An abandonment did not carry its table's id to the sequencer. If a drop overtook it, it found no such merge and
  answered with success, even for a committed merge. Four seeds in a hundred showed it.
- Two copies of an opening can share a merge's id. One that lost the race for the plan and was then paused found the
  plan cleaned up, and reported damage. One seed in a hundred showed it. It now looks for its key again.
- The row commands named their table's id in each write, but took the id from the client's latest reply. After a drop, all six
  went on with the next table. A test now replaces the table after each reply of each command in turn.
- A writer whose reply is lost can be paused until its key is forgotten. Its repeat is then skipped for its own epoch, or
  conflicts with its own removals, and it deleted the files that it had committed. The writer could search the history
  for its files, but that may have expired too. So after a lost reply it deletes nothing, and vacuum decides by its note a day later.
- The Java client reported `not_found` for an abandonment whose first reply was lost.

## Positions

Once a key is forgotten, a late copy is the same bytes as a new write. Clients dated their writes by the coordinator's clock, which took a
request to `/health` before the first write to each coordinator, and still failed behind a proxy that answered that itself. And slots lost from
the log's very end left no trace in the store, though a client had been told of them.

A client now states the newest position that it had seen when it sent the first copy. Every copy lands in a later slot. The table knows the newest slot whose
key it has forgotten, so one comparison says whether the search for the key can be believed.

| What the table remembers of forgotten keys | A client that wrote last, and comes back after its key has gone |
| --- | --- |
| the slot that forgot them | is refused, and so is every write in flight at that moment |
| their newest version | is refused, since a refusal or an opening can follow a commit at the same version |
| **their newest slot** | passes. Costs one number in each receipt and each run of keys |

That number lies in the layout, beside the keys. I first had it with the upkeep, but a repair replaces the layout alone, and a process could then lose keys without learning so.

**A stale position.** The coordinator cannot know whether an earlier copy exists, so it answers `outcome_unknown` and says that the position is why. The client does know.
If no copy can have arrived it renews its position and sends again, and otherwise it gives up. To make the second case rare, it renews a position
before a write once an eighth of the key retention has passed. My first choice was a fixed minute, but a writer that commits less often than that would have paid a round trip for each commit.

**Who checks.** A follower usually lags behind its client, and catching up would cost each commit a round trip. So it passes the position on, and the
sequencer compares it in memory. The reply brings the sequencer's position back, since the follower's own may not reach the commit yet. A sequencer that
lacks a position sends the write back, and the follower looks for itself. A coordinator checks before it takes over, because its fences would fill the lost slots.

**An unknown position** may come from a copy of the store, so it fails only its own request, and starts the audit. The client tries its other coordinators.
It then keeps the position and keeps failing. Forgetting it would let a caller's retry loop hide the loss.

**Creates and drops** state none. Their keys are in the catalog, and a damaged table must be droppable.

**What is left.** A caller that sends only a key, and a tail that nobody saw.
