# A `byRow` commit undid a corrected entry

Fixed. Listed as commits/02.

**Found by** an independent model tester.

**How it showed.** One commit gave a file with a deletion vector other bounds and another partition. A `byRow` delete that had read the file earlier put the old ones back.

**Cause.** An add passed for only deleting rows if it had a vector and the same size.

**Fix.** It must also have the same partition values and root, a longer vector, and no bound or null count that differs from the live entry's.
Any other add of a live path replaces it, and conflicts. Statistics that it leaves out count as unchanged.

**Test.** `CommitEffectTest.aCorrectedEntryConflictsWithAWriteByRow`.

**Cost.** A commit of vectors reads the statistics of the files that it marks, before its turn.
