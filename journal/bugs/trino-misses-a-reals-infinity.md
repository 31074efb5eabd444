# Trino misses a REAL's infinity in a list of doubles

Open.

**Found by** the model test, `verification/model`.

**How it showed.** On a `float` column, `x IN (infinity(), 1e0)` misses the rows that hold infinity. `REAL 'Infinity'` finds them, and so does the same filter on an array.

**Cause.** Before it offers a connector the filter, Trino 483 turns the doubles into `REAL`s by a cast that stops at the greatest finite one. So it takes infinity for a value that no `REAL` has, and drops it.

**Why it stays.** The connector is offered `x = 1`, exactly as for a filter that says so. Only refusing every filter on a `float` would keep Trino's own test, at the price of all pruning by such columns. Widening the column to `double` ends it.

**Test.** `ZerosAndNaNIT.aListOfDoublesFindsAnInfinity` is expected to fail.
