# Two stray quotes in a tab-separated file joined rows

Fixed. Listed as leads-rows/04. Breaks W2.

**Found by** the independent test of the leads on row commands.

**How it showed.** The cells `"Big pipe` and `pipe 7"` two lines apart made three rows one.

**Cause.** CSV's quoting was applied to a writer that quotes nothing.

**Fix.** Between tabs or bars, a cell with a line break and a whole row's separators is refused, unless those are all tabs that indent its lines.

**Test.** `WholeFileTest.aRowThatMayBeMisplacedIsRefused`.

**Cost.** A cell that really holds such text needs `--quotes doubled`.
