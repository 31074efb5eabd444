# A catch-up that replays the whole Delta log adds every file again

Partly fixed. Not listed before. Breaks D3.

**Found by** the independent test of the fixes to the import.

**How it showed.** After `--mend-statistics`, or the upgrade, an import of the unchanged Delta table made a version with
all its files and `"dataChange":true`. The table is right, but followers of `changes` see its rows again.

**Cause.** A catch-up goes on only from a mark in the last commit, which a mend did not carry on and earlier releases
did not write. Without one it replays the whole log, and a whole replay commits every add.

**Fix.** A mend carries the mark on. The first catch-up after the upgrade, and one after a rollback, still add every
file again.

**Test.** `LogReplayTest.mendingLeavesNothingToCatchUp`. `aReplayOfTheWholeLogCommitsOnlyTheDifference` is expected to
fail.

**Cost.** None.

**Tried and failed.** Comparing each replayed add with the live entry, statistics included, is left to try.
