# A number became a float although it also met a wider column

Fixed, and never released. Breaks W10.

**Found by** a model tester of the fixes for [exponents](exponent-missed-its-float.md) and [fine numbers](literals-rounded-out-of-sight.md).

**How it showed.** With a `float` f, a `double` d of 0.1 missed `d = coalesce(f, 1e-1)`, and 100000001 passed `n BETWEEN f AND 1e8`.
Beside a fine number, a `WITH` query's 0.1 that was compared with both columns missed d.

**Cause.** A number that met a float anywhere was made a float everywhere.

**Fix.** The statement is also bound with a float in the number's place. The number stays as it is if that float would be widened again, or would round a column for no gain.

**Test.** `ExactLiteralsTest.aNumberThatAlsoMeetsAWiderColumnDoesNotBecomeAFloat`.

**Cost.** One more binding for each group of numbers that would become floats.
