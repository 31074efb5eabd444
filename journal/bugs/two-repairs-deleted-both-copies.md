# Two repairs of a tombstone could delete both copies

Fixed. Breaks K3.

**Found by** the independent test of the fixes to vacuum: the race by reading, the stalls on real processes.

**How it showed.** When the first copy of a tombstone was lost, every commit that had met the loss deleted and restored it again, and commits stalled for 4 to 10 s.
A repair that checked its work while another had just deleted the object took the copy for damaged, and deleted that too. Damage to another part of the run had the same effect.

**Cause.** A repair deleted first and judged the copy afterwards, by reading the first object.

**Fix.** A repair reads the object, and stops if it is sound. Then it reads the copy itself. The object is deleted only if the copy is sound, and the copy
only if it is not, so no order of steps loses a sound pair. Work that began before a repair is tried again without another.

**Test.** `TombstonesTest`: `twoProcessesThatMendAtOnceKeepBothCopiesWhereverEitherStandsStill` and `commitsThatMetTheSameLossShareOneRepair`.

**Cost.** A repair reads the copy twice.
