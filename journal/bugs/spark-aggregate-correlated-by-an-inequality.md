# A Spark UPDATE or DELETE failed on an aggregate that is correlated by an inequality

Fixed, also [after `ADD JAR`](spark-after-add-jar.md). Breaks E2. Nothing was written.

**Found by** the author, in checking a reported lead.

**How it showed.** `DELETE FROM t WHERE n > (SELECT max(n) FROM o WHERE o.id < t.id)` failed with "Unexpected row-level read
relations", as did such an aggregate under `IN` or `EXISTS`. Iceberg 1.12 fails alike on its own tables, and Delta Lake 4.4 takes no subquery there.

**Cause.** Spark copies the target to decorrelate the subquery, and its own planning of a rewrite then refuses the copy.

**Fix.** The optimizer rule `TargetCopies` makes the copy an ordinary scan of the same version, with `CHAR(n)` columns padded as the rewritten rows are.
A catalog's rules run too late for that, so it comes
in a session extension, which Spark loads from the jar with no setting. It changes only plans with more scans of the target than Spark accepts.

**Test.** `ReplaceTest.aDeleteTakesAnAggregateThatIsCorrelatedByAnInequality` and
`ConditionsAsInSparkTest.anAggregateMayReferToTheOuterRowByAnInequality` and `soItMayInATableWithACharColumn`.

**Cost.** Every session that has the jar walks each plan once more in each round of its optimizer.
