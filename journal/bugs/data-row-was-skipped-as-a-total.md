# `--total-rows skip` dropped a row of data, and kept the total

Fixed, and never released. Breaks W21.

**Found by** a model tester of the fix for [totals](row-of-totals-became-data.md).

**How it showed.** `Dim Sum,2,8.50` under `Tea,2,3.00` was skipped. The true total then matched no sum, and was appended.

**Cause.** One of a total's words in the label, and one number that was a sum by chance, were enough.

**Fix.** A row with a longer label is skipped only if all its numbers are sums, or a later total leaves it out. Otherwise the file is refused.

**Test.** `WholeFileTest.aRowThatMayHoldASumByChanceIsNotSkipped`.

**Cost.** Such a total beside an average or a count must be removed by hand, unless a grand total follows.
