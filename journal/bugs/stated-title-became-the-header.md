# A stated title became a new table's header

Fixed, and never released. Breaks W21.

**Found by** an independent model tester of [the fix](data-row-became-the-header.md) that added `--title-rows`.

**How it showed.** With `--title-rows 1`, `Report,May` above `code,n` made the columns `Report` and `May`, and the header became a row.

**Cause.** The option only excuses rows above the header that the reader has chosen. Without a table, a full title looks like a header.

**Fix.** No table is created from a header that lies among the stated titles.

**Test.** `WholeFileTest.statedTitlesAreSkippedAndNeverNameANewTablesColumns`.

**Cost.** Such a file needs an existing table.

**Not chosen.** Skipping exactly so many rows: the number is an upper bound, and one too many would make a data row the header.
