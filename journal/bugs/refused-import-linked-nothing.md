# An import that Delta's log made fail secured no earlier file

Fixed.

**Found by** an independent model tester (`verification/finds/operator/46`).

**How it showed.** Delta had gained a `CHAR` column since an earlier release's import. The import that should add the links was refused without them, and Delta's `VACUUM` took the rows.

**Cause.** The links were made only after Delta's log had been accepted.

**Fix.** The spares of an existing table are made first.

**Test.** `LogReplayTest.alsoIfItIsRefusedForDeltasLog`.

**Cost.** None.
