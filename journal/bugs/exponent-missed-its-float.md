# A number with an exponent missed its float

Fixed. Breaks W10.

**Found by** an independent model tester (`verification/finds/clients/27`).

**How it showed.** `query` printed a `float` as `1e-05`, and `delete --where 'share NOT IN (1e-05, 0.1)'` removed the rows of both values.

**Cause.** To DuckDB such a number is a `double`, which widens the column and the numbers beside it.

**Fix.** Where it is compared with a float, it means what it would without the exponent, as in a plan's condition. In arithmetic it stays a `double`.

**Test.** `ExactLiteralsTest.aNumberWithAnExponentSpellsAFloatToo`. `AwkwardRows`, which compares with plain DuckDB, now spells its double `0.1::DOUBLE`.

**Cost.** To compare a float with the double, write `::DOUBLE`.
