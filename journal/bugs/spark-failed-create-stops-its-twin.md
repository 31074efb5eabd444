# A CREATE TABLE AS that failed stopped another of the same table

Fixed, but for a short race. Nothing was lost.

**Found by** the independent test of [the fix for new tables](spark-new-table-is-visible-before-its-rows.md).

**How it showed.** Two statements created one table at once. The query of one failed, and so did the other's commit. A rerun worked.

**Cause.** They share the table that awaits its rows, and the one that failed dropped it.

**Fix.** Each leaves a note for vacuum while it runs. One that fails withdraws its own, and drops the table only if no other is left. A statement
that joins between that look and the drop still fails, with nothing written.

**Test.** `NewTableTest.ofTwoThatShareATableOneThatFailsSparesTheOther` and `theLastToFailDropsASharedTable`.

**Cost.** One small write and one delete in the store for each new table. A killed driver's note stays until a vacuum a day later. Until then, a
rerun that fails leaves the empty table as it found it, which Spark takes for absent.
