# Four kinds of clean text file were refused

Fixed. Never released. Breaks W3, W4 and W8.

**Found by** the independent test of the fixes to the row commands.

**How it showed.** `append` refused the date `2026-12-01+01:00` with its pattern, a gzip file padded with zeros, a new column `parcels_per_day` of 41000, and a quoted cell between tabs with an indented second line.

**Cause.** Four new guards against misread input were too wide.

**Fix.** A date with an offset and no time of day is that date in a `date` column. Zeros may end a gzip file, but nothing may follow them. A name that ends in `per_day` is not a date's. Tabs that only indent a cell's lines do not count as other rows.

**Test.** `WholeFileTest` and `CellMeaningTest`.

**Cost.** It let [two stray quotes in the last column](stray-quotes-between-tabs.md) join rows.
