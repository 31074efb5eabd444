# Following Delta's compaction undid a corrected partition value

Fixed.

**Found by** an independent model tester (`verification/finds/operator/49`).

**How it showed.** A commit gave an imported file another partition value. Delta compacted that file, the import was run again, and its rows were back in the first partition.

**Cause.** Any live entry under the root without a vector counted as unchanged.

**Fix.** Each replaced entry must have the partition values that Delta's remove states. If they differ, or are not stated, the import is refused. The table keeps its spares of the earlier files.

**Test.** `LogReplayTest.aCompactionIsFollowedOnlyIfItsFilesAreStillInTheirPartition`.

**Cost.** The compactions' removes are sorted once more.
