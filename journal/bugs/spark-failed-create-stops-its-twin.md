# A CREATE TABLE AS that fails stops another of the same table

Open. Nothing is lost.

**Found by** the independent test of [the fix for new tables](spark-new-table-is-visible-before-its-rows.md).

**How it showed.** Two statements created one table at once. The query of one failed, and so did the other's commit. A rerun works.

**Cause.** They share the table that awaits its rows, and the one that fails drops it. It cannot know of the other. No fix was tried.

**Test.** `NewTableTest.ofTwoThatShareATableOneThatFailsSparesTheOther`, an expected failure.
