# A key set on a binary or long partition value planned other partitions

Fixed. Listed as plans/03. Breaks Y9.

**Found by** an independent model tester.

**How it showed.** The list planned one of three partitions and the set all three, so a commit conflicted with another partition's change.

**Cause.** Values were cut as suits bounds: binary ones to nothing, text to 299 characters. Partition values are exact.

**Fix.** For a partition column a set keeps 1,025 bytes, one more than a partition value can have.

**Test.** `KeySetPlansTest.aPartitionIsJudgedOnItsWholeValue`.

**Cost.** Sets of such values are larger.
