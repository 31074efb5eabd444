# `append` took rows for titles, and a last null for padding

Fixed. Listed as field/05 and J10. Breaks W21.

**Found by** the author, and shown by an independent model tester.

**How it showed.** `A17,` and `B20,` above `code,note` were dropped with a warning. So was a last null in a file of one column.

**Cause.** Both forms have two readings, and the reader chose the likelier.

**Fix.** A row above the header that the table could store is refused, unless `--title-rows` says that it is a title. A blank line in a file of one column needs `--empty-rows` wherever it stands. A merge that inserts nothing skips it, since both readings then give the same result.

**Test.** `WholeFileTest.aRowThatMayBeMisplacedIsRefused`, `aLoneWordAboveCodesIsNotDropped`, `rowsAboveAnEmptyRowAndTheHeaderAreNotDropped` and `aBlankLineAtTheEndOfTheOnlyColumnMayBeANull`; `ConditionalMergeTest.blankLinesInAListOfKeysMatterOnlyToAMergeThatInserts`.

**Cost.** Such files need an option. So does a spreadsheet's title above a first column of text, if the other columns allow nulls.

**Tried and failed.** At first the empty row alone made a title, so `A17,` above it was still dropped. Then it also took words above a column of codes, which dropped `Oslo,`.
Two cases in `WholeFileTest` had such a title, and now have one that cannot be a row.

**Not chosen.** Looking whether the file is sorted: a sort by any other column also moves rows with empty cells to the top.
