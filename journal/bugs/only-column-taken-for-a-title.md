# A new table's only column was taken for a title

Fixed. Breaks W3.

**Found by** the independent test of the clients.

**How it showed.** A table that was created from the lines `email`, `a@x;b@x` and `c@x;d@x` got the columns `a@x` and `b@x`, and one row.

**Cause.** The same lines can be a title, a header with semicolons and a row. That reading always won.

**Fix.** If no row above a new table's header holds a separator, the header must be evident: one of its columns holds something other than text, or `--type` names one. Otherwise the file is refused. `query` quotes `;`, tabs and `|` in a result of one column.

**Test.** `WholeFileTest.aNewTablesOnlyColumnIsNotTakenForATitle` and `QueryTest.oneColumnWithOtherSeparatorsMakesTheSameTable`.

**Cost.** A file with such a title and only columns of text needs `--type` to create a table. Spreadsheets fill their titles' rows with separators, and are not affected. One column whose first value looks like a header and whose others have a number in the same place, such as `x;n/a` and `y;2`, read as a titled table, until [a later fix](data-row-became-the-header.md).
