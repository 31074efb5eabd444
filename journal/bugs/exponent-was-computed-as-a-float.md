# A compared subquery computed with a number as a float

Fixed. Breaks W10.

**Found by** the author, while testing [exponents that became decimals](exponents-became-decimals.md).

**How it showed.** `(SELECT max(x + 1 - x) FROM t JOIN (VALUES (1e9)) v(x) ON kg <= x) = 1` was false if `kg` was a `float`.

**Cause.** A number counted as an operand of any comparison around its subquery. Since it also met a float, it became one, and the subquery's sums had seven digits.

**Fix.** A subquery's column that is computed with does not become a float. It is treated as any selected number is.

**Test.** `ExactLiteralsTest.aComparedSubqueryDoesNotComputeWithAnExponentAsAFloat`.

**Cost.** Such a statement is bound once more.
