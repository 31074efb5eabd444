# A CREATE TABLE AS that failed stopped another of the same table

Fixed. Nothing was lost.

**Found by** the independent test of [the fix for new tables](spark-new-table-is-visible-before-its-rows.md).

**How it showed.** Two statements created one table at once. The query of one failed, and so did the other's commit. A rerun worked.

**Cause.** They share the table that awaits its rows, and the one that failed dropped it.

**Fix.** Each leaves a note for vacuum while it runs. One that fails withdraws its own, and drops the table only if no other is left. It announces the drop by a second note before
its last look, and a newcomer looks for that after leaving its own. So one of the two sees the other, and a newcomer that came too late finishes the drop and makes a new table.

**Test.** `NewTableTest.ofTwoThatShareATableOneThatFailsSparesTheOther`, `theLastToFailDropsASharedTable` and `oneThatComesWhileAFailedOneDropsTheTableMakesItsOwn`.

**Cost.** One small write, one listing and one delete in the store for each new table. A killed driver's note stays until a vacuum a day later. Until then, a
rerun that fails leaves the empty table as it found it, which Spark takes for absent.
