# Two stray quotes in a file of tabs could join rows

Ended by a rule. Breaks W3.

**Found by** the author, while [narrowing a guard](clean-text-files-refused.md).

**How it showed.** In a file that quotes nothing, one value in the last column starts with `"` and a later one ends with it. If the rows after the first, up to the second, were empty in every other column, all became one cell.
So did two rows whose second starts with the closing value and is otherwise empty.

**Cause.** Those are the very bytes that a spreadsheet saves for one cell with indented lines, and that reading was taken.

**Fix.** Quotes follow RFC 4180, and `--quotes none` reads a file whose writer quotes nothing: [the rule for rows](../text-cells.md#rows-which-lines-are-data).

**Test.** In `WholeFileTest`: `quotesMeanWhatTheOptionSays` and `aQuotedCellBetweenTabsMayHaveIndentedLines`.

**Cost.** Without the option, two stray quotes around rows whose other cells are empty make one cell, as RFC 4180 says.

**Tried and failed.** Refusing every indented cell refused clean exports, such as a letter or a stack trace in the last column.
Exempting lines that look like Java's or JavaScript's stack frames joined rows such as `at the gate (10:30:15)`, and still refused letters.
