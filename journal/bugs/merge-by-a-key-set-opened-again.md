# A merge by a key set opened again, with its old results

Fixed. Broke M2, M3 and K5.

**Found by** an independent tester of the core (`verification/finds/core/40` and `48`).

**How it showed.** An opening was repeated after its key had expired, and got the id of the merge that had ended. An abandoned result then landed, or a committed one landed twice.
In the second case its run was in the log twice, and cleanup later deleted it from under the newest version.

**Cause.** An id was the hash of the key and the request, with a slot that was meant to tell openings apart. With a key set, that slot is the set's, so that cleanup spares it.

**Fix.** The distance from that slot to the plan's is added to the hash. The log and the receipt store it as `lag`, so a repeat within the key's life still finds the id.
A later one opens a new merge, as it does without a key set.

**Test.** `KeySetMergesTest.anOpeningWhoseKeyHasExpiredInheritsNothingFromTheMergeThatEnded`.

**Cost.** One more number in an opening and its receipt.
