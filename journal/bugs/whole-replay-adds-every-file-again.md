# A catch-up that replayed the whole Delta log added every file again

Fixed. Not listed before. Breaks D3.

**Found by** the independent test of the fixes to the import.

**How it showed.** After `--mend-statistics`, the upgrade or a rollback, an import made a version with all the table's
files and `"dataChange":true`. The table was right, but followers of `changes` saw its rows again.

**Cause.** A catch-up goes on only from a mark in the last commit. Without one it replays the whole log, and it
committed every action that it read. So it did for a newer commit that only renews statistics.

**Fix.** A mend carries the mark on. Every catch-up is sorted into a spill and compared with the live files. An add that
equals its live entry is left out, and so is the remove of a path that is not live. An add with the same size and
partition values, but other statistics, has `"dataChange":false`.

**Test.** `LogReplayTest.aReplayOfTheWholeLogCommitsOnlyTheDifference`, `newStatisticsOfALiveFileAreNoChangeOfData`,
`aLiveFileInAnotherPartitionIsAChangeOfData`, `mendingLeavesNothingToCatchUp`.

**Cost.** A catch-up looks up each of its paths, and its sort takes up to twice the spill space.
