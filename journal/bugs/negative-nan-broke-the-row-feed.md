# A negative NaN made the row feed print what is not JSON

Fixed.

**Found by** the [model test](../model-test.md), with seed 41002.

**How it showed.** `changes --rows` printed `"a":-nan`, and the same word in CSV, if that column held nothing but NaN in the rows asked for.

**Cause.** The command compares DuckDB's text of a number with `-nan`. DuckDB 2.0 derives that text's statistics from the column's bounds, which lack a NaN's sign, and so takes the comparison for false.

**Fix.** The sign is taken off before the comparison. All commands spell floating numbers through this one expression, at any depth.

**Test.** `ChangedRowsTest.aLoneNegativeNanIsSpelledAsAnyOther`.

**Cost.** One `replace` for each floating number printed. Not timed.
