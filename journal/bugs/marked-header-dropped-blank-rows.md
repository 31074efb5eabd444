# Under `query`'s marked header, `append` skipped rows of blank strings

Fixed. Caused by the fix for [csv-row-of-nulls-is-skipped](csv-row-of-nulls-is-skipped.md). Breaks W10 with W3.

**Found by** the independent test of that fix.

**How it showed.** A result of texts with a row of nulls was appended to a table where one column is a date. The row `"",` was skipped and counted too.

**Cause.** The marked header was recognized only if all of the table's columns were text. Otherwise it passed for that of a writer that quotes its empty rows.

**Fix.** It is recognized whatever the table's types are.

**Test.** `CsvRoundTripTest`.

**Cost.** Another writer's row of quoted blanks is data under such a header, as it is under one without quotes.
