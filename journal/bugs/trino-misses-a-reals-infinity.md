# Trino misses a REAL's infinity in a list of doubles

Fixed for most lists that also have a finite value. Open for a list of infinities alone, in a filter with a list that has a zero and another finite value, and in a join with a `double`.

**Found by** the model test, `verification/model`.

**How it showed.** On a `float` column, `x IN (infinity(), 1e0)` missed the rows that hold infinity. `REAL 'Infinity'` finds them, and so does the same filter on an array.

**Cause.** Before it offers a connector the filter, Trino 483 turns the doubles into `REAL`s by a cast that stops at the greatest finite one. So it takes infinity for a value that no `REAL` has, and drops it.
The connector is offered `x = 1`, exactly as for a filter that says so.

**Fix.** If the statistics allow an infinity in a column for which single values are offered, the connector declines the whole filter, and Trino keeps it as it was typed.
We first thought that such a query must read the whole table. But `getSplits` is given the filter again, and `KeptFilter` prunes files by it.

**What is left.** For `x IN (infinity(), -infinity())` no value is left, and Trino replaces the scan by an empty `Values` before it calls `applyFilter`.
And a filter whose list has a zero and more is not declined, since Trino would then [tell the zeros apart](trino-tells-the-zeros-of-a-real-apart.md), and the far more usual `x IN (0, 7)` would be refused.
A join with a `double` loses infinity from its dynamic filter likewise, and is right with `enable_dynamic_filtering = false`. The connector is given the same keys as for a join with a `float`, so it could only refuse every join of such a column. Widening the column to `double` ends all three.

**Tried and rejected: a column mask.** `getColumnMasks` could serve `x * REAL '1'`, which changes no value and hides the column from that cast. As a subquery, which is planned alike, it finds both infinities.
But Trino moves no filter below a mask that names the column twice. So `x IN (0, 7) OR x IS NULL`, which is right today, gave two rows of three, and the scan could not know to fail. A mask also fails every query of a column that the operator masks.

**Test.** `ZerosAndNaNIT`: `aListOfDoublesFindsAnInfinity`, the expected failures `aListOfInfinitiesAloneFindsThem` and `aJoinWithDoublesFindsAnInfinity`, and `aMaskWouldTradeOneMissForAnother`.

**Cost.** An equality on a `float` asks the log for one more summary. A declined filter prunes files, but no row groups, and none by that column if its list is of doubles.
