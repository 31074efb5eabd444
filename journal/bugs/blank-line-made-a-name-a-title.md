# A blank second line made a new table's only name a title

Fixed. The rest of [J21](data-row-became-the-header.md). Breaks W21.

**Found by** the author of that fix.

**How it showed.** The lines `dock`, a blank one, `OSL;unknown` and `HAM;12` made the columns `OSL` and `unknown`, and one row.

**Cause.** A blank line counted as the gap under a title, but in one column it can be a null.

**Fix.** Only a comment's mark, or separators in or under the title, show that it is one. Spreadsheets write those separators.

**Test.** `WholeFileTest.aNewTablesOnlyColumnIsNotTakenForATitle`. In `aNewTablesTitleIsSkippedWhereTheHeaderIsEvident`, the gap now has its separator, since the old case had both readings.

**Cost.** A title that was typed by hand needs `--title-rows` to create a table.
