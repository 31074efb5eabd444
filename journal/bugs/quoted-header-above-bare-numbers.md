# A quoted header above bare numbers had two writers

Fixed, except that one quoted value with a blank line is refused. Caused by the fix for [csv-row-of-nulls-is-skipped](csv-row-of-nulls-is-skipped.md). Breaks W3 and W10.

**Found by** the independent test of that fix.

**How it showed.** One column of numbers from pyarrow or R, with a null or a blank last line, could not create a table. Two joined files under `"id","Weight, kg"` were refused at the second header.
Once those were read, `query`'s null among texts that all look like numbers was skipped for a new table or a column of numbers.

**Cause.** With fewer than two names that need no quotes, such a header is the one that `query` prints above a row of null texts, and bare numbers did not tell the writers apart.

**Fix.** The bytes now differ: under such a header, `query` quotes one value of the first row if that row shows no text. `append` settles the doubt after the last row.
It falls if any row is quoted as `query` would not, or if no row shows text by its value or by that mark. For a column of another type only the mark counts, since `1,250.5` and `2026/01/05` are values there. Otherwise the file is refused, with JSON Lines as the remedy. A repeat of a marked header raises no doubt.

**Test.** In `QueryTest`: `norIsOneAmongTextsThatLookLikeOtherValues`, `norIsOneForColumnsOfNumbers`, `anotherWritersNumbersMayHaveBlankLinesForAnyColumn`, `anotherWritersEmptyRowsAreSkippedForColumnsOfOtherTypes` and `soMayAWriterThatQuotesOnlyNamesAndTextsAndItsFilesMayBeJoined`.

**Cost.** A file of one column from a writer that quotes everything is refused if it has a blank line and only one row: `QueryTest.soMayASingleQuotedNumber` is expected to fail.
Those are the bytes that `query` prints for the text `1` and a null, so reading them would skip that null, which `norIsOneForColumnsOfNumbers` forbids. One column of texts with a null still comes back only through JSON Lines.
For a column of another type, `query`'s null among such other spellings is skipped and counted.

**Tried and failed.** Ignoring the table's types refused clean files. Telling the writers apart by them alone lost nulls for some tables and refused clean files for others.
