# Trino tells the two zeros of a REAL apart

Fixed for the filters that Trino offers the connector. Refused in joins and in the rest of a scan's filter. Open for lists that the connector never sees.

**Found by** the author, who compared tables with the same rows as `VALUES`.

**How it showed.** On a `float` column, `x IN (0, 7)` missed -0.0. So did that list under an `OR` with another column, and a join, and `NOT IN` kept it.
Of 28 filters and joins on each type, none was wrong for NaN, or on a `double`.

**Cause.** Trino 483 holds a `REAL` as its bits, and compares those for a list of fewer than eight values. Its joins miss the row on `VALUES` too.

**Fix.** The scan now applies a `REAL` column's domain itself, and Trino drops its own test. In the rest of a filter, such as `NOT IN` or a list under an `OR`, `RealLists` turns a zero into a range.
Trino would put a plain equality back into the list.

**Refusal.** A join itself equates the zeros. What misses them is its dynamic filter, a list of the other side's keys. That, and a list inside a `CASE`, the connector can see but not change: `getSplits` gets the whole filter as `$engine_expression`.
So a scan fails when it meets the zero that such a list of two to seven values lacks, while it has the other (`MissedZero`). Keys may arrive between the scan's look at them and Trino's. So until they are known any -0.0 fails, and such a scan waits up to a minute for them.

**Why no fix can exist for the rest.** With no table at all, Trino gives `true, false` for `x = 0, x IN (0, 7)` where `x` is -0.0. It does not show a connector a list that stands above a window or an aggregation, so the connector
serves such a query the same pages as `SELECT x`. It has three choices.

| It serves | What is then wrong |
| --- | --- |
| -0.0 as a `REAL` | the list, as today |
| 0.0 for -0.0 | `SELECT x` and `1 / x`; and `IN (REAL '-0.0', 7)` misses both zeros |
| a `DOUBLE` | the column's type, and `x = 0.1` misses its rows |

Refusing every file with a zero would end nearly all reads of a `float`. Widening the column to `double` ends it. By its source, Trino 484 no longer compares a list's bits; the connector is promised for 483.

A join whose keys take longer than that minute can also miss 0.0 for a key of -0.0. So can a list of a value that is computed to be -0.0. Both are wrong on `VALUES` too.

**Test.** `ZerosAndNaNIT`, with the expected failure `aListOutsideAFilterFindsBothZeros`, and `trinoErrsWithoutAskingTheConnector`.

**Cost.** Filters on `REAL` columns are tested a row at a time. A connector cannot read `enable_dynamic_row_filtering`, so it also refuses joins that are right because that is off.

**Weighed.** `96c15941` had these refusals without the rule for late keys, and was undone for that cost. But a refusal is better than a missed row. Failing on every -0.0 in a join's column would be simpler, but refuses joins that have no zero among their keys, or over seven keys.
