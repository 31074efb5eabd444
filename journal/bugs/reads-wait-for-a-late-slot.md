# Reads wait for a slot that is later than its copy

Open. It costs time, and gives no wrong answer. Format 4 has no copies, and is spared.

**Found by** the script `cluster/04`, which holds one slot's PUT back for 15 s on MinIO, and by the benchmark with throttled writes.

**How it showed** The script's read got `busy`. With writes throttled and no read refused, plans waited 4 to 8 s right after the log said that a slot came from its copy.

**Cause** A slot and its copy are sent side by side. Once the slot has been in flight for a second, its sequencer gives no word, and every read probes.
The probe finds the copy alone, and cannot tell that from an acknowledged slot that was lost. So it puts the slot back before it answers, by the very PUT that hangs (`SlotRepair.mend`, `Log.putBack`).

| Option | |
| --- | --- |
| The sequencer passes over copies of its own slots in flight | Wrong. A process that cannot write may have served that copy in its slot's place, and the sequencer's read would be older |
| A reader lets the copy stand in at once, and stores the slot in the background | Not built. A full store is read that way already. But a repeat would then be answered while only the copy is stored, so it must first wait for that PUT. So must a root, behind which a successor would not miss the slot. And the simulation's referee counts only stored slots as part of the log |

**Test** `SlotCopiesTest.aReadNeedsNoWriteWhileASlotIsLaterThanItsCopy` is expected to fail.

After a fix, the script's read gives the late slot's version or a later one. To go on testing retention, it must hold the copy back too.
