# Rows above a narrow header were dropped

Fixed. Listed as rows/04. Breaks W1 and W2.

**Found by** the independent test of the row commands.

**How it showed.** A two-column file that `sort` had put its header last appended no rows, with exit 0, and used up its epoch.

**Cause.** A row above the header was refused only if it filled more than two cells.

**Fix.** A row of the header's width is refused if it may be data: its first cell is a value of a column that is not text, or several cells all fit their columns, or there are several full rows or many lone ones. The number of skipped titles goes to standard error.

**Test.** `WholeFileTest.aRowThatMayBeMisplacedIsRefused` and `titlesAndRepeatedHeadersAreSkipped`.

**Cost.** A title is refused where it could be a row, as above a single column of text.

**Tried and failed.** Refusing every row that fits would refuse a spreadsheet's padded title above columns of text. So up to four rows with only their first cell filled, in a column of text, counted as titles, until [a later fix](rows-taken-for-titles-and-padding.md).
