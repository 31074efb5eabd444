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
| Date a slot that is put back by its copy | A copy that landed alone may go unseen for long. The version before it, still served as the newest, would then expire at once |
| Store when the copy was first served | That is a write in a read's path, which the stand-in was built to avoid |
| Say in the promises that a period begins when the next commit is wholly stored | True today, and weaker. The check would then count from a commit's acknowledgement, and not from its first read |

**Test** `SlotCopiesTest.itBeginsOnceTheCopyHasBeenServed` is expected to fail.
