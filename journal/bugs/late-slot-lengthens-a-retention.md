# A late slot lengthens the retention of the version before it

Open. A version stays readable for longer than promised, and never for less. No release has it.

**Found by** `PromisesTest` on an overloaded machine: "served long after it expired", once in 217 checks, with a retention of 20 s.

| Second | What the record and the logs show |
| --- | --- |
| 0 | A read gives version 775. The writers of 763 to 775 get no answer, and all coordinators are killed |
| 11 | Two new processes log that slot 183 comes from its copy |
| 23 | Version 764 is served, which the check allows until second 22 |
| 31 to 37 | Version 769 has expired, 20 s or more after the slot was put back |

The slot had been cleaned up by the end of the run, so it is inferred that 183 held those versions.

**Cause** [A copy stands in for a late slot](reads-wait-for-a-late-slot.md), so a version can be served before its slot is stored. But a period begins at the store's date of the slot (`StoreDates.of`).
Before that change a reader stored the slot first, so the two moments were one. Load only widens the gap between a copy and its slot: any crash of all coordinators in that gap does the same, by as long as they are down.

| Option | |
| --- | --- |
| A reader stores when it first served the copy | If it waits for that write, reads hang with the store's writes again. If it does not, a crash loses the fact, as it lost the slot in the run above |
| Say in the promises that a period begins when the next commit is wholly stored | True today, and weaker. The check would then count from a commit's acknowledgement, and not from its first read |
| **Date a slot by itself or its copy, whichever landed first** | Built in 6ae44e5d, and reverted: it adds an object to format 5, which was closed by then |

The last was first turned down, on the guess that a lone copy may go unseen while the version before it is still served as the newest. It cannot. A sequencer gives no plain word once a slot
has been in flight for a second, and every probe lists the copies, since one may be all that is left of an acknowledged commit. So a copy ends the version before it exactly as its slot does, and a read need write nothing.

**The fix that is set aside** `StoreDates` looks for the copy of a slot that came late. Copies are pruned within seconds, so whoever prunes one that is older than its slot first leaves a note, `copied/<slot>-<term>-<date>`, and keeps the copy if that fails. Cleanup deletes the notes with their slots.
That costs nothing for a slot that was confirmed within a second. Any other, and the last of the term before, takes two HEADs and perhaps a PUT in the background.

- Its tests hold both sides of the two seconds, also after a crash and after pruning, and try the argument with five kinds of reader. `PromisesTest` was not run with it.
- It replaces `aVersionsRetentionDoesNotBeginBeforeTheLateSlotIsStored`, which rests on the wrong guess and never reads while it waits. That replacement has had no second reader.
- A store keeps only an object's last date. So by reading, a slot's PUT that lands again much later still lengthens the period unless a note was left, as it did in 0.4.0.

**Test** `SlotCopiesTest.itBeginsOnceTheCopyHasBeenServed` is expected to fail.
