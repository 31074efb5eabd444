# A row of only nulls does not come back from CSV

Open where every column is text or binary, and fixed otherwise. Breaks W10 with W3.

**Found by** the author, by reading.

**How it showed.** `query --format csv` printed such a row as `,` and `append` skipped it in silence. So it did a row of empty or blank strings, and a row whose values are the columns' names.

**Cause.** Spreadsheets write their empty rows the same way, and the manual promises that those and repeated headers are skipped.

**Fix.** `query` prints `""` for the first null of such a row whose type has no empty value. It quotes blank strings, and the first field alone of a row that holds only the columns' names. Under a header without quotes, `append` takes all these for data. It counts aloud the empty rows and repeated headers that it still skips.

**What stays.** In a column of text, `""` is the empty string, so a row of only null texts has no other spelling than a spreadsheet's empty row. It is skipped and counted. So are the other rows if a column's name needs quotes. A single column of text that holds its own name is refused. JSON Lines carries all of them.

**Test.** `QueryTest.aRowOfOnlyNullsComesBackFromCsv` and `rowsThatLookEmptyOrLikeTheHeaderComeBackFromCsv`. `aRowOfOnlyNullTextsComesBackFromCsv` is expected to fail.

**Cost.** A reader that takes `""` for text in any column, or a table whose column is text where the query's is not, gets an empty string for that one null. A file with rows that look empty or like the header is parsed a second time, up to the last of them.

**Tried and failed.** A mark in the header would change every result, since the header is printed before the rows are known. An extra field breaks other readers.
