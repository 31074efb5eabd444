# Older versions held epochs that nothing counted

Fixed. Not listed. Breaks B1.

**Found by** the independent test of the core.

**How it showed.** 10,000 streaming writers committed epochs, and one client then read older versions one after another. After
about 1,600 reads a coordinator of 1 GiB died of `OutOfMemoryError`.

**Cause.** A cached state was weighed by its tail, its runs and its definition. Each also owned a map of epochs, of 400 KB or more. Open
tables were weighed by another formula, which did count them.

**Fix.** `StateSize` weighs both: epochs, keys, claims, merges, removal records, recent dead rows and the definition. Cached roots, and slots
with a restore, count their epochs too. The cache also lends what a plan of an older version and a change feed hold of unfolded commits until
the reply ends.

**Test.** `OlderVersionsTest.anOlderVersionIsCountedWithItsEpochs`, `CommitLinesTest.theCommitsThatAReplyHoldsAreCountedUntilItEnds`.

**Cost.** Fewer older versions of such a table stay cached. Weighing one visits its epochs.

Two smaller gaps were [closed later](found-rows-and-shared-tails-were-uncounted.md).
