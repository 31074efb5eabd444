# A row of only nulls does not come back from CSV

Fixed, except for null texts that are appended to columns of other types. Breaks W10 with W3.

**Found by** the author, by reading.

**How it showed.** `query --format csv` printed such a row as `,` and `append` skipped it in silence. So it did a row of empty or blank strings, and a row whose values are the columns' names.

**Cause.** Spreadsheets write their empty rows the same way, and the manual promises that those and repeated headers are skipped.

**Fix.** `query` marks these rows with quotes that other readers drop. It prints `""` for the first null whose type has no empty value, quotes blank strings, and quotes one field of a row that holds only the columns' names.
A row of null texts has no spelling of its own, so the header above it has its last name quoted. `append` knows these spellings also where names need quotes, and counts aloud what it still skips.
With fewer than two names that need no quotes, as with one column, the marks look like a writer that quotes everything. `append` then refuses a row of null texts or of the names, and names JSON Lines as the remedy, unless [the file seems another writer's](quoted-header-above-bare-numbers.md).

**Test.** In `QueryTest`: `aRowOfOnlyNullsComesBackFromCsv`, `aRowOfOnlyNullTextsComesBackFromCsv`, `rowsThatLookEmptyOrLikeTheHeaderComeBackFromCsv` and `textsComeBackFromCsvOrAreRefused`.

**Cost.** A CSV result whose columns are all text waits in the temporary folder until its first row of nulls, or its end. A reader that takes `""` for text in any column gets an empty string for that one null. Files with marks are parsed a second time.
Another writer's file of texts whose last name alone is quoted without need gives a row of nulls for a row of bare commas.
Null texts that are appended to columns of other types are skipped and counted: `QueryTest.aRowOfNullTextsReachesColumnsOfNumbers` is expected to fail.

**Tried and failed.** Marking every header would change every result. An extra field breaks other readers, and `""` is an empty string to some. Failing the query would stop an ordinary `SELECT DISTINCT` of a column with a null.
Believing the marked header for columns of every type stored a row of nulls for another writer's `,,`, which has the same bytes.
