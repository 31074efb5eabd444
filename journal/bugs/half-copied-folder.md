# A table's folder that is copied into a running store can be taken over half copied

Open. Listed as 6. Breaks B3 for the copy; the original is not touched.

**Found by** the independent tests, as a lead; the author then forced it.

**How it showed.** A coordinator found the folder while its log was being copied, and wrote a fence where the next slot belonged. The copy
was `corrupt` afterwards.

**Cause.** A log that has been copied in order, past its newest root, has the same objects as one that ended there. If it names no
sequencer, or the coordinator's own address, it is taken over at once.

**Test.** `LostObjectsTest.aFolderThatIsBeingCopiedInIsNotFencedUnprompted`, expected to fail.

**What is left.** Holes, and a log that has not reached its newest root, [are refused](missing-slot-taken-for-end.md). For the rest no stored
object can tell. Waiting before an unprompted takeover would help only with copies that never stall and tables that nobody writes to, and was not built.
