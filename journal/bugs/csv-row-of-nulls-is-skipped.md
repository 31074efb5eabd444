# A row of only nulls does not come back from CSV

Fixed. Breaks W10 with W3.

**Found by** the author, by reading.

**How it showed.** `query --format csv` printed such a row as `,` and `append` skipped it in silence. So it did a row of empty or blank strings, and a row whose values are the columns' names.

**Cause.** Spreadsheets write their empty rows the same way, and the manual promises that those and repeated headers are skipped.

**Fix.** A row without a value is refused unless `--empty-rows` or `query`'s quotes say what it is, whatever the columns' types: [the rule for rows](../text-cells.md#rows-which-lines-are-data).

**Test.** `CsvRoundTripTest`, and `WholeFileTest.aRowWithoutAValueIsSkippedOrKeptOnlyOnRequest`.

**Cost.** A spreadsheet's padding needs `--empty-rows skip`. A CSV result whose columns are all text waits in the temporary folder until its first row of nulls, or its end.

**Tried and failed.** Marking every header would change every result. An extra field breaks other readers, and `""` is an empty string to some. Failing the query would stop an ordinary `SELECT DISTINCT` of a column with a null.
Believing the marked header for columns of every type stored a row of nulls for another writer's `,,`, which has the same bytes.
