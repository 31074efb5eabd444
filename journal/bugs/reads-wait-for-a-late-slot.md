# Reads waited for a slot that was later than its copy

Fixed. It cost time, and gave no wrong answer. No release had it.

**Found by** the script `cluster/04`, which holds one slot's PUT back for 15 s on MinIO, and by the benchmark with throttled writes.

**How it showed** The script's read got `busy`. With writes throttled and no read refused, plans waited 4 to 8 s right after the log said that a slot came from its copy.

**Cause** A slot and its copy are sent side by side. Once the slot has been in flight for a second, its sequencer gives no word, and every read probes.
The probe finds the copy alone, and cannot tell that from an acknowledged slot that was lost. So it puts the slot back before it answers, by the very PUT that hangs (`SlotRepair.mend`, `Log.putBack`).

| Option | |
| --- | --- |
| The sequencer passes over copies of its own slots in flight | Wrong. A process that cannot write may have served that copy in its slot's place, and the sequencer's read would be older |
| **A reader lets the copy stand in at once, and stores the slot in the background** | Chosen. A full store was read that way already. A fence, a slot, a root, a milestone and the answer to a repeat first wait for that PUT. Until it lands, the version before does not begin to expire |

That left a follower waiting a second for the slot to be confirmed, and then for a write of its own that ended the term. A copy that was later than its slot did the same.
A stalled sequencer now says so, and the follower tells it which slot it is about to serve. No later word is older. A first try told any sequencer that gave no word, which made a takeover wait for one that was cut off.
A command with `--store` can ask nobody, so it still ends the term of a sequencer that confirms nothing for a second.

**Test** `SlotCopiesTest.aReadNeedsNoWriteWhileASlotIsLaterThanItsCopy` and the four after it. The simulation's referee and `terms.pml` take a slot to be in the log once its copy is.

The script's read now gives the late slot's version or a later one. With the copy held back too, it finds version 1 kept for its whole retention.
