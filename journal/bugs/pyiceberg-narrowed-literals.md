# PyIceberg misfiltered files that hold a number in 32 bits

Fixed by refusal. Breaks E9 and E11.

**Found by** an independent model tester (`verification/finds/clients/21` and `22`).

**How it showed.** On a column that was widened to `long`, `x != 3000000000` gave null rows, and `x in (1, 3000000000)` gave 2147483647. In a committed file with a `float` for a `double`, `kg > 0.1` missed a row.

**Cause.** PyIceberg converts a literal to the type that each file has, and ignores the filter that a plan sends back. The catalog knew only two of the harmed comparisons, and went by the table's history in place of the files.

**Fix.** `NarrowedLiterals` works out which rows each term would misjudge, under any negation: the nulls, or the one value that the literal becomes. A plan is refused if a file may hold such rows
by its statistics, and has 32 bits by its footer. That goes for a plain `integer` column too. Refusing every such literal would have stopped `id in (…)` on the very columns that were widened for large ids.
An appended file with a narrower number is no longer stated to conform.

**Test.** `NarrowerFilesTest` in `test_pyiceberg.py`.

**Cost.** For a widened column, the footers of those files are read once. Some filters that used to be refused now run.

**Too strict at first.** `x != -3000000000 AND x IS NOT NULL` was refused for the nulls that its first term lets through. The whole filter now decides, as for [absent columns](pyiceberg-matched-absent-columns.md): `test_a_filter_that_says_what_holds_for_nulls_is_served`.
