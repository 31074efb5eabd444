# Trino misses a REAL's infinity in a list of doubles

Open, and no connector for Trino 483 can mend it.

**Found by** the model test, `verification/model`.

**How it showed.** On a `float` column, `x IN (infinity(), 1e0)` misses the rows that hold infinity. `REAL 'Infinity'` finds them, and so does the same filter on an array.

**Cause.** Before it offers a connector the filter, Trino 483 turns the doubles into `REAL`s by a cast that stops at the greatest finite one. So it takes infinity for a value that no `REAL` has, and drops it.

**Why no fix can exist.** For `x IN (infinity(), -infinity())` no value is left, and Trino's `PushPredicateIntoTableScan` replaces the scan by an empty `Values` before it calls `applyFilter`.
The connector has then been asked only for the table and its columns, as for any query. So all that it can change is the column's type, and as a `DOUBLE` the column would miss its rows for `x = 0.1`, which is right today.

With a finite value in the list, the connector is offered `x = 1`, exactly as for a filter that says so. Declining that keeps Trino's own test, but declines the whole filter, so any query with an equality on a `float` would read the whole table.

Widening the column to `double` ends it.

**Second reading.** An independent model reviewer confirms the cause in Trino 483's source, but finds that the argument does not hold. A declined filter need not read the whole table, since `SplitSourceFactory` gives it to `getSplits` again.
Left to try: decline a `REAL`'s domain where the statistics allow an infinity, and prune in `getSplits`. For a list of infinities alone, a connector can also give the column a mask (`getColumnMasks`) that changes no value but hides it from `DomainTranslator`. That would clash with an operator's own mask on the column.

**Test.** `ZerosAndNaNIT.aListOfDoublesFindsAnInfinity` is expected to fail. `trinoErrsWithoutAskingTheConnector` shows the plan without a scan.

**Tried and undone.** `96c15941` found infinity in lists with a finite value and no zero. It did not pass the linter, and its test had not been seen to fail. It is worth finishing.
