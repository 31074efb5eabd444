# A number with an exponent misses its float as a query's column

Open. The rest of [exponents](exponent-missed-its-float.md). Breaks W10.

**Found by** a model tester of that fix.

**How it showed.** `JOIN (VALUES (1e-05), (0.1)) v(share) USING (share)` matches neither `float`. `nullif(share, 1e-05)` missed it too, and is fixed.

**Cause.** A number is respelled only if the syntax tree shows it inside a comparison. A joined query's column stays a `double`.

**Not tried.** Respelling such columns. One may also be selected or computed with, where it must stay a `double`.

**Test.** `ExactLiteralsTest.anExponentSpellsAFloatInNullif`. `anExponentSpellsAFloatInAJoin` is expected to fail.
