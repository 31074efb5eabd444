# A row of only nulls does not come back from CSV

Open. Breaks W10 with W3.

**Found by** the author, by reading.

**How it showed.** `query --format csv` prints such a row as `,` and `append` skips it. So it does a row whose values are the columns' names.

**Cause.** Spreadsheets write their empty rows the same way, and the manual promises that those are skipped. One text cannot mean both.

**Test.** `QueryTest.aRowOfOnlyNullsComesBackFromCsv`, expected to fail. JSON Lines carries such rows.
