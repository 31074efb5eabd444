# CSV with a quoted header, bare numbers and a blank line was refused

Fixed, except where the table has the column as text. Caused by the fix for [csv-row-of-nulls-is-skipped](csv-row-of-nulls-is-skipped.md). Breaks W3.

**Found by** the independent test of that fix.

**How it showed.** One column of numbers from pyarrow or R, with a null or a blank last line, could not create a table. Two joined files under `"id","Weight, kg"` were refused at the second header.

**Cause.** With fewer than two names that need no quotes, such a header is the one that `query` prints above a row of null texts, and bare numbers did not tell the writers apart.

**Fix.** The doubt is settled after the last row. It falls if any row is quoted as `query` would not, or if the columns are new and hold only numbers, dates, times and booleans. A repeat of a marked header raises none.

**Test.** In `QueryTest`: `soMayAWriterThatQuotesOnlyNamesAndTextsAndItsFilesMayBeJoined`, `aNullAmongTextsIsNotSkippedForANewTable` and `textsComeBackFromCsvOrAreRefused`.

**Cost.** The bytes have two right readings. For an existing text column, the blank line is still refused, since skipping it could lose a row of `query`'s. For a new table, `query`'s null among texts that all look like numbers is skipped and counted, as it is for an existing column of numbers.
