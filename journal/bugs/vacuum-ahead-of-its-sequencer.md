# A vacuum ended in `conflict` if its coordinator's clock was ahead

Fixed. Nothing was lost.

**Found by** the fault check, once, in a run during which the machine's clock stepped forward. The cause was found by reading, and fits that run, which was not repeated. The independent check of the clients' record then showed it with a slow clock at the sequencer.

**How it showed.** `vacuum` failed with "The table changed under the vacuum", and deleted nothing, although the table had not changed.

**Cause.** The coordinator that ran the vacuum chose the expired removal records by its clock, and the sequencer checked the claim by its own. If a record had expired
by the first alone, the claim was refused, and all eight repeats made the same claim at once. After a step of the clock, even coordinators on one machine differ by up to a second,
since each then goes by its own reading of the store's time.

**Fix.** After a conflict, vacuum asks the sequencer for its time and goes by the earlier. The rest is left for the next vacuum.

**Test.** `VacuumBesideOtherClocksTest`.

**Cost.** One new call between coordinators, made only after a conflict.
