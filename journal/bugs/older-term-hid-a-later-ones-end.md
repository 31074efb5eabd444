# A deposed sequencer acknowledged a commit that the next fence had left out

Fixed. Breaks the promise that an acknowledged commit is durable. No release has it: 0.4.0 judged a write by the answer to its own check.

**Found by** seed 5005 of the simulation, one of the first dozen that a model reviewer tried beyond the build's 137.

**How it showed** In a store of format 4, a coordinator had stalled writes of two terms, both ended. The later one's slot landed behind the next fence, and was confirmed. It held only upkeep, and the table then answered `corrupt`.
In a forced race it is a commit, which is acknowledged under a version that another commit has.

**Cause** A write's checks told `Liveness` that its term was gone, and the write then asked `Liveness` for its outcome. That remembered only the last term that it was told of. A check of the older term took that place between the two.
In format 5 the tenure's records remember the end too.

| Option | |
| --- | --- |
| **Remember the latest such term, by its ordinal, and count all earlier ones as gone** | Chosen. A refusal that writes nothing asks the same memory |
| Judge a write by its own checks again | Leaves that refusal open to the same race |
| Remember every term | Grows with each takeover |

**Test** `TakeoverRacesTest.aLateCheckOfAnOlderTermDoesNotGetALeftOutSlotConfirmed` puts the older check before each step of the commit. Without the fix it fails in format 4 alone.

**Afterwards** the build's 137 seeds passed, and 2453 new ones from 10000 on were run, 1474 of them on a store of format 4. Two failed. Seed 10765 found [another bug](doubled-slot-hides-a-removed-folder.md).
Seed 10014 is probably the test's own: a run that it had cut short was whole again, byte for byte, and `Damage` allows for that only after a delete.
The trace names no delete of that run. Its only later write is the sync of a stalled second create, before the floor was raised. That this restored it is not shown, and the seed still fails.
