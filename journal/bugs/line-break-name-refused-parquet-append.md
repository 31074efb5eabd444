# A line break in a column's name made a mapped table refuse Parquet input

Fixed. Caused by the fix for [copy-brings-back-a-dropped-column](copy-brings-back-a-dropped-column.md). Breaks W2.

**Found by** the independent test of that fix.

**How it showed.** Once a column had been dropped or added, `append` failed with "The condition is not valid SQL", though the user gave none.

**Cause.** The search for an input's original named the column in a scan condition, which takes no line break in a name.

**Fix.** Columns with a control character in their name are left out of that condition.

**Test.** `OwnFilesTest.theSearchForAnOriginalTakesAnyColumnName`.

**Cost.** Such a column does not prune the search. A column that Ledgerline added has no id, and still counts as a sign of a dropped one, whose name it may have taken.
