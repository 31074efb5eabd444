# A late slot lengthened the retention of the version before it

Fixed. A version stayed readable for longer than promised, and never for less. Release 0.5.0 has it: this fix was set aside then, since the format was closed. It needs no new format, because that release passes over the notes.

**Found by** `PromisesTest` on an overloaded machine: "served long after it expired", once in 217 checks, with a retention of 20 s.

| Second | What the record and the logs show |
| --- | --- |
| 0 | A read gives version 775. The writers of 763 to 775 get no answer, and all coordinators are killed |
| 11 | Two new processes log that slot 183 comes from its copy |
| 23 | Version 764 is served, which the check allows until second 22 |
| 31 to 37 | Version 769 has expired, 20 s or more after the slot was put back |

The slot had been cleaned up by the end of the run, so it is inferred that 183 held those versions.

**Cause** [A copy stands in for a late slot](reads-wait-for-a-late-slot.md), so a version can be served before its slot is stored. But a period began at the store's date of the slot.
Before that change a reader stored the slot first, so the two moments were one.

| Option | |
| --- | --- |
| A reader stores when it first served the copy | If it waits for that write, reads hang with the store's writes again. If it does not, a crash loses the fact, as it lost the slot in the run above |
| Say in the promises that a period begins when the next commit is wholly stored | Weaker |
| **Date a slot by itself or its copy, whichever landed first** | Chosen. A read writes nothing |

The last was first turned down, on the guess that a lone copy may go unseen while the version before it is still served as the newest. It cannot. A sequencer gives no word once a slot
has been in flight for a second, and every probe lists the copies, since one may be all that is left of an acknowledged commit. So a copy ends the version before it exactly as its slot does, whether or not anybody reads.

**Fix** `StoreDates` looks for the copy of a slot that came late. But copies are pruned within seconds. So whoever prunes one that is older than its slot first leaves a note, `copied/<slot>-<term>-<date>`, and keeps the copy if that fails. Cleanup deletes the notes with their slots.

**Cost** Nothing for a slot that its sequencer confirmed within a second. For any other, and for the last of the term before, pruning takes two HEADs and perhaps a PUT, in the background. A cleanup takes one more LIST.

**What is left** A store keeps only an object's last date. So a slot's PUT that lands a second time, long after the first, still lengthens the period by that delay unless a note was left, as it did in 0.4.0. This is by reading.

**Test** `SlotCopiesTest.itBeginsOnceTheCopyHasBeenServed` and `alsoOnceTheSlotIsStoredAndTheCopyPruned` hold both sides of the two seconds. `nobodyServesTheVersionBeforeALoneCopyAsTheNewest` tests the argument for five kinds of reader.
A test that kept a version for as long as the next slot was late rested on the wrong guess, and never read meanwhile. `aVersionsRetentionDoesNotBeginBeforeALateCopyIsStored` takes its place: it holds the copy back too, and sees the version served as the newest.
