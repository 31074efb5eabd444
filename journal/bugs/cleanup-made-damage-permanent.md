# Cleanup gave up the way around damage that nothing had read

Fixed. Listed as known bug 2. Breaks K3.

**Found by** the simulation, in 1,370 of 10,000 seeds, which it then excused.

**How it showed.** A checkpoint's run was damaged, nothing read it for a retention, and the table became `corrupt`.

**Cause.** Cleanup chose a floor by its root alone, and deleted the older roots and slots from which the root's runs could be rebuilt.

**Fix.** `FloorCheck` reads back every run and bitmap that the root names and the present floor does not. Damage that the newest version shares starts a repair. Otherwise that root is passed over. The simulation's excuse is gone: it fails if a floor is announced that needs a spoiled object, and on any `corrupt`. As before, it spoils nothing that a floor needs, now from the moment that the check begins.

**Test.** `RetentionTest.cleanupKeepsTheWayAroundDamageThatNothingHasRead`, and `SimulationTest`.

**Cost.** Each run that outlives the retention is read once more, at the pace of upkeep. While the newest version has damage that cannot be repaired, cleanup fails with the object's name, and the log grows. An object that is damaged after its log has been cleaned up is an only copy, and needs a backup.
