# A column with a line break in its name could not be filtered

Fixed. Listed as rows/13. Breaks W10 and W12.

**Found by** the independent test of the row commands.

**How it showed.** A query on `"Weight<LF>(kg)"` was refused for an unclosed quote.

**Cause.** The derived scan condition named the column, which that syntax cannot.

**Fix.** Any derived condition that the parser refuses becomes `TRUE`, for merges too.

**Test.** `QueryTest.aColumnWithALineBreakInItsNameCanBeFilteredAndBeAKey`.

**Cost.** Such a statement prunes no files.
