# A killed import left half-written copies for good

Fixed.

**Found by** an independent model tester.

**How it showed.** An import across mounts was killed and run again. The first run's temporary files, each up to a data file's size, stayed among the copies.

**Cause.** A directory store removes abandoned files from the folders that it lists, and vacuum did not walk those of the copies.

**Fix.** Vacuum lists them.

**Test.** `SpareCopiesTest.vacuumRemovesAHalfWrittenCopy`.

**Cost.** In a directory, each vacuum of an imported table reads the names of its spares.
