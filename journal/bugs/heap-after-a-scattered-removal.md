# Every thread held its own copy of a large slot

Fixed. Related to J29. Broke B1.

**Found by** the author, once, and repeatably by an independent tester of the core (`verification/finds/core/41`).

**How it showed.** At 256 MiB, commits with a `readVersion` from before a slot of megabytes ended the coordinator with `OutOfMemoryError`.
One slot had 7.5 MB, since its commit removed every fifteenth of 60M files. The other had 3 MB, the epochs of 10,000 apps after a restore.

**Cause.** Each thread that missed the slot in the cache read and decoded it, and reserved nothing.

**Fix.** `LargeSlots` lets two threads read a slot side by side. Further ones ask for its size, and share one read if it has 128 KiB or more.
Such a slot is decoded within the allowance for decoding, and only if no thread still holds it, whatever the cache has dropped.

**Not shown.** The overflow at 60M files never repeated, in four tries before the fix, so only reading links it to this cause.
A slot that is in use but not in the cache still counts against nothing, which matters if threads hold many different large slots at once.

**Test.** `OneOutcomeTest.readersOfALargeSlotShareOneCopyThoughTheCacheHasNone`.

**Cost.** One more request for the third and later readers of one slot at one time, and a second checksum of a large slot.
