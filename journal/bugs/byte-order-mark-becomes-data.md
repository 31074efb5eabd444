# A byte order mark became data

Fixed. Listed as rows/07. Breaks W3.

**Found by** the independent test of the row commands.

**How it showed.** The header of the second of two joined files was stored as a row. With `--encoding`, the mark became part of a column's name.

**Cause.** Only the parser's own detection removed a mark, and a repeated header had to be equal letter for letter.

**Fix.** A named encoding drops its mark and refuses another's. A repeated header is known after a mark too. The header in another order, another row that starts with a mark, and a doubtful repeat in a single column of text are refused.

**Test.** `WholeFileTest`.

**Cost.** Those refusals.
