# Commands changed a literal to fit its type

Fixed. Listed as field/06 and J19. Breaks W10 and P7.

**Found by** the author, and shown by an independent model tester.

**How it showed.** `delete` with `TIMESTAMP '2026-12-01 08:00:00+02:00'` removed the row of 08:00 UTC. `share < 0.50000001` missed a `float` of 0.5. Likewise `id = '1.5'` matched 2, and a date equalled any time of its day.

**Cause.** DuckDB casts a literal to the other side's type, and its casts round and drop offsets.

**Fix.** `ExactLiterals` reads the casts of constants from DuckDB's bound plan, for queries, `AT` clauses, conditions and assignments. A number that spells no `float` is compared as a `double`. A lost offset, time of day or digit is refused. Stated casts and assignments still round numbers.

**Test.** `ExactLiteralsTest`.

**Cost.** Each statement is bound once more.

**Not chosen.** Comparing every number exactly, as Python does, would make `share = 0.1` match no `float`. Converting an offset to UTC would be a guess beside a `timestamp_ntz`.
