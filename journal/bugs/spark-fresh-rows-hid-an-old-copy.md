# A few fresh rows let a Spark overwrite from an old copy through

Fixed. Breaks rule 7 of [Spark's transactions](../../docs/spark.md#transactions).

**Found by** reading the guard, and then shown by the test.

**How it showed.** A job copied a table and moved the copy. Another writer appended. An overwrite from that copy, united with one fresh partition or with the latest changes, removed the append.

**Cause.** One known copy among the sources, or any read without a condition on files, ended the suspicion of all other sources.

**First fix.** `Coverage` followed the fresh rows through the plan, and judged step by step whether they vouched for the other sources. It missed a filter by a subquery, a grouping, and a moved copy that was joined to a fresh read. Each lost the append again.

**Fix.** By [the rule on overwrites](../spark-overwrite-rule.md), a fresh read vouches for nothing beside it.

**Test.** `CopiesTest.someFreshRowsDoNotVouchForAMovedCopyBesideThem` and `OverwriteRuleTest.aMovedCopyThatIsJoinedToAFreshReadUndoesNoAppend`.

**Cost.** A job with an outdated read, which combines a fresh read with a supplier's files, must repeat the old one or state a `readVersion`.
