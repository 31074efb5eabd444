# `--mend-statistics` was refused once deletion vectors were off

Fixed. Shown by `verification/finds/operator/07`. Breaks D5.

**Found by** an independent model tester.

**How it showed.** It exited with 4 for a file that had got a vector earlier.

**Cause.** Any add with a vector was refused, even with the one that the file had.

**Fix.** Only a new or longer vector needs them to be on.

**Test.** `CommitEffectTest.aFileKeepsItsVectorThoughVectorsAreOff`.

**Cost.** None.
