# `verify` believed caches, and left out what only older versions need

Fixed. Listed as operator/05, operator/06 and operator/12. Breaks O5.

**Found by** the independent test of the operator's tools.

**How it showed.** `verify` said "sound" with a damaged slot since the last checkpoint, with a damaged large commit whose files had been removed, and with `runs/` deleted under a running coordinator.

**Cause.** Slots came from the memory cache and runs through open descriptors. Only the newest version's runs had their sums checked.

**Fix.** A verification has a log and roots of its own, with nothing cached, and drops a run's descriptors and cached blocks before it reads it. The blocks were found by the simulation, through cleanup's use of the same check. `ObjectCheck` reads every slot and root from the floor on, the stored runs of every commit, what the floor's root names, and the plans and results of open merges. It goes on after a fault, and names each.

**Test.** `VerifyTest`: `eachOnlyCopyIsNamedWhateverTheProcessHasCached` and `aDeletedFileIsNotReadThroughItsOpenDescriptor`.

**Cost.** One more pass over the retained log, and one read of each retained large commit and of the floor's runs.
