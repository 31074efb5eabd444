# PyIceberg is refused ordinary INT96 timestamps that have no bounds

Open. It came with [the fix for far INT96 timestamps](far-int96-timestamps.md). Breaks E9.

**Found by** the author of that fix.

**How it showed.** A scan that uses such a column is refused, although PyIceberg would read it rightly. Spark writes
INT96 by default, and Delta keeps no bounds for arrays, maps or columns past the first 32. No answer is wrong.

**Cause.** A footer has no bounds for INT96, so only the data pages can tell 2026 from 9999, which PyIceberg reads as 1816.

**Why it is open.** The coordinator would have to decode those pages for every planned file, within its memory budget
and a request's time. That was not attempted. The fix stays, since the silent wrong year was worse. `append --register`
commits bounds for scalar columns, and `append` writes no INT96.

**Test.** `test_ordinary_int96_values_in_a_list_are_served`, expected to fail.
