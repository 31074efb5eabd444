# A Spark UPDATE or DELETE fails on an aggregate that is correlated by an inequality

Open. Breaks E2. Nothing is written.

**Found by** the author, in checking a reported lead.

**How it showed.** `DELETE FROM t WHERE n > (SELECT max(n) FROM o WHERE o.id < t.id)` fails with "Unexpected row-level read
relations". `EXISTS` and `IN` with an inequality work, and so does such an aggregate in `SET`.

**Cause.** Spark copies the target to decorrelate the subquery, and its own planning of a rewrite then refuses the copy.

**Test.** `ReplaceTest.aDeleteTakesAnAggregateThatIsCorrelatedByAnInequality`, marked as a known bug.

**Tried and failed.** By reading only. Spark fails before it asks the connector for a scan, and a catalog's optimizer rules run
later still. It would take a session extension, which users would have to configure.
