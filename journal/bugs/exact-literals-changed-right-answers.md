# Making literals exact changed answers that were right

Fixed, and never released. Breaks W10.

**Found by** an independent model tester of [the fix](literals-lost-offsets-and-digits.md) that caused it.

**How it showed.** `delete` with `share NOT BETWEEN -999999999 AND 0.1` removed the row whose `float` was 0.1, and `share IN (0.1, 123456789)` missed it.
One aggregate, spelled twice, gave two results, and a grouped expression no longer bound. `day <= '2026-12-02 23:59:59'` was refused.
Beside a local file that went by its own name, as in `rates.id`, no literal was judged.

**Cause.** One `double` widens all operands of an `IN` or a `BETWEEN`. The bound plan holds a repeated expression once, so only one spelling got its cast.
The refusal ignored the operator. A file's stand-in lacked its name.

**Fix.** A fine number's neighbours are pinned to `float`, and repeats are found in the syntax tree, also after [the redesign](literals-rounded-out-of-sight.md). A time may be rounded down after `<=` or `>`, which changes no result. Stand-ins take DuckDB's alias.

**Test.** `ExactLiteralsTest`, from `aFineNumberLeavesItsNeighboursTheirMeaning` on.

**Cost.** A statement with a fine number is parsed once more.
