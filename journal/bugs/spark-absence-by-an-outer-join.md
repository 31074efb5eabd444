# A Spark statement that finds what a checkpoint lacks can reach later appends

Fixed by [the transaction rule](../spark-transactions.md), which refuses any statement that would rewrite such an append. Breaks B3. What follows is the guard that it replaced,
whose expected failures now pass in `RoundaboutAbsenceTest`.

**Found by** the author, by reading. Three independent tests of the connector added more forms.

**How it showed.** A job checkpoints the table, and another appends. A `DELETE` of the keys of `t LEFT JOIN checkpoint … WHERE checkpoint.id IS NULL`
removed the appended row. So did a count of 0. These still do: a bound from a `WITH` clause, a view, `ORDER BY … LIMIT 1` or a join's inequality,
arithmetic on a bound, a search in a collected array, `EXISTS` over `HAVING count(*) = 0`, and a union whose keys are counted or ranked.
So do the `max` of a renamed column, and an outer join whose `IS NULL` is in a `CASE`, in a `MERGE`'s `SET`, or outside the join's `WITH` clause in a
`DELETE`. `SET v = (lookup) WHERE v IS NULL OR …` passes for filling in nulls, and overwrites the row. No fix was tried for these last forms, since
wider rules have twice stopped ordinary jobs.

**Cause.** [The guard](spark-upsert-missed-appended-rows.md) knew absence only as `BY SOURCE`, or as `NOT IN`, `NOT EXISTS`, an anti join or `EXCEPT`
in a few places.

**Fix.** `Absence` finds those in more places, and follows a test for null or a count of 0 through aliases to its outer join. `Lookups` puts what a
subquery gives for no rows into a test, and counts the test if Spark folds it to true. A checkpoint that was made from two versions is judged when it
is made. All these forms get `conflict`. None runs on an earlier version.

**Test.** `AbsenceTest`, which also holds the conditions and upserts that must meet the present rows, and
`OneVersionTest.anOuterJoinWithAnOlderSourceDeletesNoAppendedRow`. In `UnguardedRowsTest`, `absenceInOtherWordsLosesNoAppend`,
`absenceInAnAssignmentOverwritesNoAppend` and `keysThatWerePickedBeforeTheirCheckpointLoseNoAppend` are expected failures.

**Cost.** After others' appends, these forms get `conflict` even if the checkpoint has a match for every appended row, and so do
[some harmless statements](spark-harmless-statements-get-conflict.md).

**Tried and failed.** A wider rule counted every outer join of the two, every filter on the totals of their union, every lookup in a `SET`, every
comparison with a `max`, and every test that Spark could not fold. It [skipped matching rows](spark-guessed-absence-skipped-rows.md) and
[stopped ordinary upserts](spark-batch-upserts-were-refused.md), which have the same steps, and it still missed most of the bounds above.
By reasoning only: to judge every checkpoint of `other ANTI JOIN t` would also catch the usual way to pick an upsert's new keys. Those keys, and a bound
that was computed before the statement, are [taken at their word](spark-stale-rows-that-pass-for-new.md).
