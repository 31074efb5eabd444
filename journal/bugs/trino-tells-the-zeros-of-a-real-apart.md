# Trino tells the two zeros of a REAL apart

Fixed for the filters that Trino offers the connector, and open for the rest.

**Found by** the author, who compared tables with the same rows as `VALUES`.

**How it showed.** On a `float` column, `x IN (0, 7)` missed -0.0. So did that list under an `OR` with another column, and a join, and `NOT IN` kept it.
Of 28 filters and joins on each type, none was wrong for NaN, or on a `double`.

**Cause.** Trino 483 holds a `REAL` as its bits, and compares those for a list of fewer than eight values. Its joins miss the row on `VALUES` too.

**Fix.** The scan now applies a `REAL` column's domain itself, and Trino drops its own test. In the rest of a filter, such as `NOT IN` or a list under an `OR`, `RealLists` turns a zero into a range.
Trino would put a plain equality back into the list.

**Why no fix can exist for the rest.** With no table at all, Trino gives `true, false` for `x = 0, x IN (0, 7)` where `x` is -0.0. It does not show a connector a list that stands above a window or an aggregation, so the connector
serves such a query the same pages as `SELECT x`. It has three choices.

| It serves | What is then wrong |
| --- | --- |
| -0.0 as a `REAL` | the list, as today |
| 0.0 for -0.0 | `SELECT x` and `1 / x`; and `IN (REAL '-0.0', 7)` misses both zeros |
| a `DOUBLE` | the column's type, and `x = 0.1` misses its rows |

Refusing every file with a zero would end nearly all reads of a `float`. Widening the column to `double` ends it. By its source, Trino 484 no longer compares a list's bits; the connector is promised for 483.

**Second reading.** An independent model reviewer finds that the argument holds for a list above a window or an aggregation, on the premise that -0.0 is served unchanged. It does not hold for the expected failure, whose `CASE` stands in the scan's own filter.
Trino 483 gives `getSplits` that whole filter as `$engine_expression`, and the columns of a join's dynamic filter. Left to try: if those show a list with a zero, or a join, on a `REAL`, fail the scan when it meets a zero that would be missed.

**Test.** `ZerosAndNaNIT`, with the expected failure `soDoesOneThatTrinoKeepsToItself`, and `trinoErrsWithoutAskingTheConnector`.

**Cost.** Filters on `REAL` columns are tested a row at a time.

**Tried and undone.** `96c15941` failed each join or `CASE` that could miss a zero. It also refused joins that are right under `enable_dynamic_row_filtering = false`.
