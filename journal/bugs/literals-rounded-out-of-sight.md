# Commands still round a literal that is not itself an operand

Open. The rest of [field/06](literals-lost-offsets-and-digits.md). Breaks W10.

**Found by** an independent model tester.

**How it showed.** A `float` of 0.5 matches `share IN [0.50000001]`, `share IN (SELECT 0.50000001)` and `share = 0.5 + 0.00000001`. A `double` of 2^53 equals `9007199254740993`.
In a query that names a local file's hidden column, such as `filename`, no literal is judged, so a `TIMESTAMP` loses its offset.

**Cause.** `ExactLiterals` sees only casts of single constants in a plan that DuckDB can write down. In the first three cases DuckDB casts a list, a column or a sum. No wider type holds every `double`. A file's stand-in has no hidden columns.

**Not tried.** Following each constant through lists, subqueries and arithmetic to the cast that rounds it. Refusing all numbers that spell no `double` would also stop bounds that are right, such as `9223372036854775807`.

**Test.** `ExactLiteralsTest.aFineNumberIsExactWhereverItStands` and `aHiddenColumnOfALocalFileHidesNoLiteral`, which are expected to fail.
