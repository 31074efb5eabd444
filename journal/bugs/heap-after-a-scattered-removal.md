# Every thread held its own copy of a large slot

Fixed. Related to J29. Broke B1.

**Found by** the author, once, and repeatably by an independent tester of the core (`verification/finds/core/41`).

**How it showed.** At 256 MiB, commits with a `readVersion` from before a slot of megabytes ended the coordinator with `OutOfMemoryError`.
One slot had 7.5 MB, since its commit removed every fifteenth of 60M files. The other had 3 MB, the epochs of 10,000 apps after a restore.

**Cause.** Each thread that missed the slot in the cache read and decoded it, and reserved nothing.

**Fix.** A slot of 128 KiB or more counts against an allowance, from before it is fetched until its reader takes the next. One reader may take half of that, so a slow one does not stop the others.
A reader asks for the size first unless that half is free. Threads that want the same slot share one read, and one decoded copy for as long as any holds it. A takeover never waits for this memory.

At first only the copies of each slot were bounded. A hundred requests for 24 different slots of 3 MB still ended the coordinator (`verification/finds/core/50`). Now it lives: 82 of 200 were answered, and the others got `busy`.

**Not shown.** The overflow at 60M files never repeated, in four tries before the fix, so only reading links it to this cause.

**Test.** In `OneOutcomeTest`: `readersOfALargeSlotShareOneCopyThoughTheCacheHasNone`, `aLargeSlotCountsForAsLongAsItsReaderHasItInHand` and `onlyALargeSlotWaitsWhileOthersHaveTheMemory`.
The question for a size used not to count towards a store's silence: `aQuestionForTheSizeOfASlotCountsAsSilenceWhileItHangs`.

**Cost.** One more request for a slot while two other reads of slots are under way in the process, and a second checksum of a large slot. A request that waits 10 s for this memory gets `busy`.
