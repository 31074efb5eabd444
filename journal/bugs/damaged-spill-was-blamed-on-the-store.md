# A damaged spill was blamed on the store

Fixed. Listed as verification/finds/core/12. Breaks F10 and C18.

**Found by** an independent model tester.

**How it showed.** One flipped bit in `--local-dir` gave a large commit `corrupt`, with the advice to replace a sound table.

**Cause.** A spill is read as a store, by the same readers of runs.

**Fix.** Those readers report damage in a spill as a failure of the local directory, which may be tried again.

**Test.** `DamagedSpillTest`.

**Cost.** None.
