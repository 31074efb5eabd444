# A quoted header above bare numbers had two writers

Fixed. Caused by the fix for [csv-row-of-nulls-is-skipped](csv-row-of-nulls-is-skipped.md). Breaks W3 and W10.

**Found by** the independent test of that fix.

**How it showed.** One column of numbers from pyarrow or R, with a null or a blank last line, could not create a table. Two joined files under `"id","Weight, kg"` were refused at the second header.
Once those were read, `query`'s null among texts that all look like numbers was skipped for a new table or a column of numbers.

**Cause.** With fewer than two names that need no quotes, such a header is the one that `query` prints above a row of null texts, and bare numbers did not tell the writers apart.

**Fix.** Under such a header a blank line is a null, as `query`, pyarrow and R mean it, unless some value has needless quotes: [the rule for rows](../text-cells.md#rows-which-lines-are-data).

**Test.** `CsvRoundTripTest.otherWritersQuoteTheirHeadersToo`.

**Cost.** A blank line that was typed under one of pyarrow's columns of numbers is a null too.

**Tried and failed.** Telling the writers apart by the table's types, or by whether values look like numbers, lost nulls for some tables and refused clean files for others.
