# A line of spaces in a CSV file of one column became a row

Fixed. Breaks W3.

**Found by** the author, with files saved as people type them.

**How it showed.** One column of numbers with a last line of spaces got a row of null.

**Cause.** Under a single name, spaces counted as a value, as they must for text. A column of another type reads them as null.

**Fix.** Unquoted spaces are an empty row, skipped and counted, unless the column is text or binary.

**Test.** `WholeFileTest.aLineOfSpacesIsAnEmptyRowUnlessTheOnlyColumnIsText`.

**Cost.** None.
