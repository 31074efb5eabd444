# A read could be taken back by a sequencer whose clock had stood still

Fixed, but for a full store. Breaks R2. 0.4.0 had it only if a deleted marker came back, and for commands without the right to delete.

**Found by** a review of `FeedRacesTest`, whose case of a process that merely fails to end a term had been loosened in 385cf955.

**How it showed** In a forced race, a sequencer is frozen just after its slot has landed. A coordinator that can delete but not create serves version 2. The sequencer wakes, and serves version 1.

**Cause** A reader that serves an unconfirmed slot must first end the term. In format 4 a delete did that. A [tenure](../tenures.md) ends only by a new record, so a reader that could not store one waited 1.2 s,
after which the sequencer gives no word. But that sequencer counted by its monotonic clock, which stands still while its machine is suspended.

| Option | |
| --- | --- |
| **Answer `busy` unless the store says that it is full** | Chosen. While a store takes no writes, a table whose sequencer is silent and whose last slot is unconfirmed is then not read, where format 4 read it. A sequencer that answers is told of the slot, which takes no write |
| **The sequencer gives no word once either of its clocks shows a second** | Chosen too. It covers a suspension, and any pause that the wall clock notices |
| `busy` in a full store too | A store fills amid a commit, so most busy tables would not be read after a restart |
| Give up the ballast for the record | A read would spend the room that is kept for freeing the store |
| A marker for each tenure, which a delete ends | Complete, but a fifth question for every read, and another stored format. Not built |

**What is left** The store is full when a slot has just landed, and within that second the sequencer's machine is frozen with both its clocks. For the rest of that second after it wakes, it can serve the version before one that another coordinator has served.
A command without the right to write [is in the same place](read-only-command-ahead-of-coordinators.md).

**Test** In `FeedRacesTest`, `aCommandThatMerelyFailsToEndATermServesNoUnconfirmedSlot` is strict again. It and the next two failed without the fix, and only in format 5. `norByOneWhoseClocksStoodStill` is expected to fail.
