# Two stray quotes in a file of tabs could join rows

Fixed. Breaks W3.

**Found by** the author, while [narrowing a guard](clean-text-files-refused.md).

**How it showed.** In a file that quotes nothing, one value in the last column starts with `"` and a later one ends with it. If the rows after the first, up to the second, were empty in every other column, all became one cell.
So did two rows whose second starts with the closing value and is otherwise empty.

**Cause.** Those are the very bytes that a spreadsheet saves for one cell with indented lines, and that reading was taken.

**Fix.** A file with both readings is refused until `--quotes` names one: [the rule for rows](../text-cells.md#rows-which-lines-are-data).

**Test.** In `WholeFileTest`: `strayQuotesInTheLastColumnJoinNoRows`, `quotesMeanWhatTheOptionSays` and `aQuotedCellBetweenTabsMayHaveIndentedLines`.

**Cost.** A file of two columns whose only quoted cells have lines indented by one tab needs `--quotes doubled`.

**Tried and failed.** Refusing every indented cell refused clean exports, such as a letter or a stack trace in the last column.
Exempting lines that look like Java's or JavaScript's stack frames joined rows such as `at the gate (10:30:15)`, and still refused letters.
Following RFC 4180 without an option joined all such rows.
