# A number with an exponent became a decimal where that did harm

Fixed, but for the two failures under Cost. Caused by the fix for [joined exponents](exponent-in-a-joined-query.md). Broke W10.

**Found by** an independent model tester of that fix.

**How it showed.** A recursive query that halved `1e0`, and compared each step with a `float`, gave 0.5, 0.3 and 0.2.
`kg < coalesce(most, 1e308)` was refused, and the square of a selected `1e9` overflowed.

**Cause.** Every selected exponent that met a float became a decimal. A recursive query casts all its rows to the type of the first, and a decimal has less range than a double.

**Fix.** The number stays a double if a recursive statement would cast other values to its decimal type.
It also does if it is too long for a decimal or is computed with, as long as no selected or compared number needs its float, as `0.1` does.
A decimal that is computed with is spelled with at least 19 digits, since DuckDB otherwise keeps its products within 18.

**Test.** `ExactLiteralsTest.aRecursionThatStartsFromAnExponentIsNotRounded`, `anExponentThatMissesNoFloatStaysADouble` and `anExponentThatBecomesADecimalCanBeSquared`. `aHugeExponentCanStandBesideANumberThatNeedsItsFloat` and `soCanOneWhoseProductOutgrowsEveryDecimal` are expected to fail.

**Cost.** Such a column is compared as any computed `double` is. Beside a `0.1`, a selected `1e308` is still refused, and a product of over 38 digits still overflows, which fails the statement.

**Why the rest is open.** A column has one type. As a double its `0.1` misses the float, and as a decimal it lacks the range. Converting at each comparison instead would not reach `USING`. That was not built.
