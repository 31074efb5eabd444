# Commands rounded a literal that was not itself an operand

Fixed. The rest of [field/06](literals-lost-offsets-and-digits.md). Breaks W10.

**Found by** an independent model tester.

**How it showed.** A `float` of 0.5 matched `share IN [0.50000001]`, `share IN (SELECT 0.50000001)` and `share = 0.5 + 0.00000001`. A `double` of 2^53 equalled `9007199254740993`.
In a query that named a local file's `filename`, no literal was judged. Beside a local file, an unused `WITH` query on a missing one was refused.

**Cause.** Only casts of single constants were seen, and they were changed by their place in the text. Local files were found by patterns, and their stand-ins had no hidden columns.

**Fix.** DuckDB's binder says where a number ends up. `FloatingNumbers` binds the statement again with a double in the number's place, and compares the casts.
If the number met a float, it becomes a double in the syntax tree. If that would make exact arithmetic inexact, the arithmetic's result is widened instead.
A bound that is finer than a `double` is rounded the way that changes no result. A local file is whatever binds and has no plan.

That left `share = n + 0.00000001`, where no literal is cast, but a sum is. So `FloatComparisons` now goes first, and goes by types, not by literals.
One binding tells the type of every comparison's operands. An exact one that faces a float is converted as the statement runs, by the literals' own rule, wherever its value came from.
A `BETWEEN` or an `IN` of several types is first split into pairs. If the bound plan still rounds a sum for a comparison, as in `USING`, the statement fails at the first value that would lose digits.

**Test.** `ExactLiteralsTest`, from `aFineNumberIsExactWhereverItStands` on. That test once expected `= 9007199254740993` to match no `double`; `aNumberThatNoCastMakesExactIsRefused` now requires a refusal. Two of its refusals are now answers, in the former.

**Cost.** A statement with a doubtful cast is bound once more for each group of fine numbers, such as a list. A fine number is refused if it must equal a `double`.
A float's comparison with an exact column is slower, and differs from plain DuckDB's where that rounds, as at 16777217.

**Not chosen.** Following each constant through the bound plan: the binder folds constants, drops their places and numbers the columns, so every operator would need a rule.
