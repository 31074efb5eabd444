# Trino tells the two zeros of a REAL apart

Fixed for the filters that Trino offers the connector, and open for the rest.

**Found by** the author, who compared tables with the same rows as `VALUES`.

**How it showed.** On a `float` column, `x IN (0, 7)` missed -0.0. So did that list under an `OR` with another column, and a join, and `NOT IN` kept it.
Of 28 filters and joins on each type, none was wrong for NaN, or on a `double`.

**Cause.** Trino 483 holds a `REAL` as its bits, and compares those for a list of fewer than eight values. Its joins miss the row on `VALUES` too.

**Fix.** The scan now applies a `REAL` column's domain itself, and Trino drops its own test. In the rest of a filter, such as `NOT IN` or a list under an `OR`, `RealLists` turns a zero into a range.
Trino would put a plain equality back into the list.

**What stays.** Trino does not show a connector a join's own comparison, nor a list inside `CASE` or outside a filter. Serving 0.0 for -0.0 would change a value, and `IN (-0.0, 7)` would then miss both zeros.
Serving the column as a `DOUBLE` would make `x = 0.1` miss its rows. Widening the column to `double` ends it.

**Test.** `ZerosAndNaNIT`, with the expected failure `soDoesOneThatTrinoKeepsToItself`.

**Cost.** Filters on `REAL` columns are tested a row at a time.
