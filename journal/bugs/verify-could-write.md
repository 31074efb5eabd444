# `verify` could write to the store

Fixed. Listed as known bug 30. Breaks O5.

**Found by** the author of `verify`, by reading.

**How it showed.** It had not been seen. A long replay around lost runs of older checkpoints folds its commits into new runs.

**Cause.** That replay was a repair's, on the table's own storage.

**Fix.** A verification replays over `SpillOverlay`, which sends every write to the local disk.

**Test.** `VerifyTest.aLongWayAroundLostRootsWritesNothingEither`.

**Cost.** Such a replay needs room under `--spill-cap`. Opening the table comes before the verification, and is that of any read.
