# A Spark statement that found absent rows by an outer join with a checkpoint reached later appends

Fixed, but for keys that were picked before they became a checkpoint. Breaks B3.

**Found by** the author, by reading. An independent test of the connector added `NOT IN` over another table, as a flag, in a `SET` and behind a
second checkpoint.

**How it showed.** A job checkpoints the table, and another appends. A `DELETE` of the keys of `t LEFT JOIN checkpoint … WHERE checkpoint.id IS NULL`
removed the appended row. So did a count of 0.

**Cause.** [The guard](spark-upsert-missed-appended-rows.md) knew absence only by its spelling: `BY SOURCE`, `NOT IN`, `NOT EXISTS`, an anti join or `EXCEPT`.

**Fix.** It asks whether a present row can come through without a match in the earlier rows. `Lookups` puts what a subquery gives for no rows into
each test, and has Spark fold it: only a test that becomes false or null needs a match. `Absence` counts every other step where the two meet, but for
inner and semi joins, `INTERSECT`, and a union whose totals are not tested. In a statement that inserts nothing, it also counts keys that are other rows
less the earlier ones. A checkpoint that was made from two versions is judged when it is made. The outcomes are as before: the statement acts on the
earlier version, or gets `conflict`.

**Test.** `AbsenceTest`, which also holds the conditions and upserts that must meet the present rows, and
`OneVersionTest.anOuterJoinWithAnOlderSourceDeletesNoAppendedRow`. `UnguardedRowsTest.keysThatWerePickedBeforeTheirCheckpointLoseNoAppend` is an
expected failure.

**Cost.** After others' appends, `conflict` for a source that keeps the table's rows in an outer join with its checkpoint, even if it would have done
those rows no harm. A test that Spark cannot fold, such as a UDF of a subquery's answer, counts as absence.

**Tried and failed.** Counting any filter above the totals of a union refused an upsert, since Spark puts a `MERGE`'s `ON` there to choose its files.
By reasoning only: to judge every checkpoint of `other ANTI JOIN t` would also catch the usual way to pick an upsert's new keys. Those keys, and a bound
that was computed before the statement, are [taken at their word](spark-stale-rows-that-pass-for-new.md).
