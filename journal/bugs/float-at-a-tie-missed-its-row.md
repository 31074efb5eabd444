# A float's own spelling missed its row at a tie

Fixed, and never released. Breaks W10.

**Found by** an independent model tester (`verification/finds/clients/20`).

**How it showed.** `kg = 232176.12` missed the `float` that prints so, and `delete --where 'kg > 232176.12'` removed it.

**Cause.** That float is 232176.125. The test of whether a number spells it rounded the half up, and printers round it to even.

**Fix.** A number spells its nearest float if it is less than one unit of its last digit away, as in Python's conditions.

**Test.** `ExactLiteralsTest.aFloatHalfwayBetweenTwoSpellingsHasBoth`.

**Cost.** None.
