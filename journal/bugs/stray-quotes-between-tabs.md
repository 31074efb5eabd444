# Two stray quotes in a file of tabs can join rows

Open. Breaks W3.

**Found by** the author, while [narrowing a guard](clean-text-files-refused.md).

**How it showed.** In a file that quotes nothing, one value in the last column starts with `"` and a later one ends with it. If the rows after the first, up to the second, are empty in every other column, all become one cell.

**Cause.** Those are the very bytes that a spreadsheet saves for one cell with indented lines. One file thus has two right readings, so no
reader can give both, and any refusal of the one refuses the other, which W3 promises to read. No fix is possible without an option.

**Tried and failed.** Refusing them refused clean exports, such as a letter or a stack trace in the last column.

**Test.** `WholeFileTest.strayQuotesInTheLastColumnJoinNoRows`, expected to fail. A file with commas, or with its quotes doubled, is read rightly.
