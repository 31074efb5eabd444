# A number with an exponent missed its float as a query's column

Fixed. The rest of [exponents](exponent-missed-its-float.md). Breaks W10.

**Found by** a model tester of that fix.

**How it showed.** `JOIN (VALUES (1e-05), (0.1)) v(share) USING (share)` matched neither `float`. `nullif(share, 1e-05)` missed it too.

**Cause.** A number was respelled only if the syntax tree showed it inside a comparison. A joined query's column stayed a `double`.

**Fix.** The binder says whether a selected number reaches a comparison with a float, through whatever joins and queries. If so, it becomes the decimal that it spells, which is exact in its other uses too.

**Test.** `ExactLiteralsTest.anExponentSpellsAFloatInNullif` and `anExponentSpellsAFloatInAQuerysColumn`.

**Cost.** Such a column prints as a decimal. A number with more than 19 digits on one side of the point becomes the float that it spells. If it spells none, or is also computed with, it is refused until `::FLOAT` or `::DOUBLE` follows it.
