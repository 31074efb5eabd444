# A quoted header above bare numbers had two writers

Fixed. Caused by the fix for [csv-row-of-nulls-is-skipped](csv-row-of-nulls-is-skipped.md). Breaks W3 and W10.

**Found by** the independent test of that fix.

**How it showed.** One column of numbers from pyarrow or R, with a null or a blank last line, could not create a table. Two joined files under `"id","Weight, kg"` were refused at the second header.
Once those were read, `query`'s null among texts that all look like numbers was skipped for a new table or a column of numbers.

**Cause.** With fewer than two names that need no quotes, such a header is the one that `query` prints above a row of null texts, and bare numbers did not tell the writers apart.

**Fix.** The bytes now differ: under such a header, `query` quotes one value of the first row if that row shows no text. `append` settles the doubt after the last row, whatever the table's types.
It falls if any row is quoted as `query` would not, or if no row shows text by its value or by that mark. Otherwise the file is refused, with JSON Lines as the remedy. A repeat of a marked header raises no doubt.

**Test.** In `QueryTest`: `norIsOneAmongTextsThatLookLikeOtherValues`, `norIsOneForColumnsOfNumbers`, `anotherWritersNumbersMayHaveBlankLinesForAnyColumn` and `soMayAWriterThatQuotesOnlyNamesAndTextsAndItsFilesMayBeJoined`.

**Cost.** A file of one column from a writer that quotes everything is refused if it has a blank line and only one row. One column of texts with a null still comes back only through JSON Lines.

**Tried and failed.** Telling the writers apart by the table's types lost nulls for some tables and refused clean files for others.
