# Harmless Spark statements get `conflict` from an unrelated append

Fixed by [the transaction rule](../spark-transactions.md), under which forms 4 and 6 run unless they would rewrite an appended row. Form 5 does rewrite one, and runs with
`readVersion = none`. Breaks E3. No data was lost. What follows is the guard that it replaced; the tests are now in `AppendedMatchesTest` and `BatchUpsertsTest`.

**Found by** an independent test of that fix.

**How it showed.** A job read its target, through a checkpoint or a stream, and another appended an unrelated key. These ran before, and got `conflict`:

1. In a `foreachBatch`, rows less a list that the program had made.
2. An upsert from `(t WHERE id IN batch) FULL JOIN batch` that deletes where the batch has a null.
3. `DELETE … WHERE id < (SELECT min(id) FROM checkpoint WHERE …)`.
4. Open: a `MERGE` without `INSERT` of `news LEFT JOIN checkpoint WHERE old IS NULL OR old <> v`.
5. Open: an upsert from a new checkpoint of `t ANTI JOIN checkpoint`.
6. Open: `UPDATE … SET v = (lookup) WHERE id = 2`.

**Cause.** The guard goes by the form of a statement. Every RDD that was made in a batch counted as the batch's read, any null of an outer join as
absence, and any `min` as a bound on the known keys.

**Fix.** An RDD that holds only the program's rows counts as the batch's read just for the forms that were guarded before: `BY SOURCE`, a negated
subquery, and an anti join or `EXCEPT` on a scan of the target. An outer join is no sign of absence if an `IN` or a semi join has cut its rows down to
the other side's keys. A `min` over a filter is a cutoff, and is taken at its word.

**Test.** `BatchUpsertsTest.aListOfTheProgramIsNoReadOfTheTarget`, `aNullAmongTheKeysOfTheBatchIsATombstone` and
`AbsenceTest.aCutoffIsTakenAtItsWord`. `AbsenceTest.aMergeOfChangedOrNewRowsRuns` and `BatchUpsertsTest.aLookupForOneKeyIsNotStoppedByAnother` are
expected failures.

**Cost.** For the newer forms, a list that was collected from the batch is [taken for new rows](spark-stale-rows-that-pass-for-new.md), as before.
A cutoff deletes an appended row that is below it.

**Tried and failed.** By reasoning only: 4 and 6 overwrite an appended row if it has one of their keys, which the plan does not show. 5 has the plan of a
job that marks as deleted all that its checkpoint lacks. To let them through would lose those rows.
