# `append` took rows for titles, and a last null for padding

Fixed. Listed as field/05 and J10. Breaks W21.

**Found by** the author, and shown by an independent model tester.

**How it showed.** `A17,` and `B20,` above `code,note` were dropped with a warning. So was a last null in a file of one column.

**Cause.** Both forms have two readings, and the reader chose the likelier.

**Fix.** A row above the header that the table could store is refused, unless an empty row sets it apart as a spreadsheet's title, or `--title-rows` says so. A blank line in a file of one column needs `--empty-rows` wherever it stands. A merge that inserts nothing skips it, since both readings then give the same result.

**Test.** `WholeFileTest.aRowThatMayBeMisplacedIsRefused` and `aBlankLineAtTheEndOfTheOnlyColumnMayBeANull`; `ConditionalMergeTest.blankLinesInAListOfKeysMatterOnlyToAMergeThatInserts`.

**Cost.** Such files need an option. Up to four rows of one text cell above an empty row and the header are still titles.

**Not chosen.** Looking whether the file is sorted: a sort by any other column also moves rows with empty cells to the top.
