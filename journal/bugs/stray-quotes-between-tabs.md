# Two stray quotes in a file of tabs could join rows

Fixed, except for rows that look like Java stack frames. A clean file with the same bytes is refused. Breaks W3.

**Found by** the author, while [narrowing a guard](clean-text-files-refused.md).

**How it showed.** In a file that quotes nothing, one value in the last column starts with `"` and a later one ends with it. If the rows after the first, up to the second, were empty in every other column, all became one cell.
So did two rows whose second starts with the closing value and is otherwise empty.

**Cause.** Those are the very bytes that a spreadsheet saves for one cell with indented lines, and that reading was taken.

**Fix.** `StrayQuotes` refuses the file only where both readings hold: every line of every such cell is also a whole row, and neither a quoted header nor a doubled quote shows that the writer quotes. A frame of a Java stack trace is taken for no row, so a real row of that form is still joined (`aRowThatLooksLikeAFrameIsNotJoined` is expected to fail).

**Test.** In `WholeFileTest`: `strayQuotesInTheLastColumnJoinNoRows`, `aStackTraceBetweenTabsIsOneCell` and `aQuotedCellBetweenTabsMayHaveIndentedLines`.

**Cost.** A file of two columns is refused if each later line of each of its cells is indented by exactly one tab, as in a letter. It needs commas or JSON: `WholeFileTest.aLetterBetweenTabsIsOneCell` is expected to fail.

**Tried and failed.** Refusing every indented cell refused clean exports, such as a letter or a stack trace in the last column.
Exempting JavaScript's frames too joined a row such as `at the gate (10:30:15)`, and was undone.
