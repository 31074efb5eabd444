# A delete that took the row as a whole removed rows that did not match

Fixed. Listed as rows/01 and rows/10. Breaks W12.

**Found by** the independent test of the row commands.

**How it showed.** `COLUMNS('scan_.*') IS NULL` reported one row and removed three. `t::VARCHAR ILIKE '%line%'` removed every row.

**Cause.** The condition was evaluated twice, the second time inside `IS NOT TRUE`, over which DuckDB expands `COLUMNS`. Each time it also saw a helper column.

**Fix.** A merge or delete decides each row once, and keeps the file and place of each match. The rewrite joins on those. A condition with a star or the table's name is evaluated in a scope that has only the table's columns. Every rewrite, `optimize` included, fails unless the rows written are the rows read less those deleted, and a merge's inserts are counted likewise.

**Test.** `ExactRewritesTest.aDeleteRemovesTheRowsThatAQueryFinds` and `aRewriteThatLosesARowFails`.

**Cost.** A join on row numbers in each rewrite, and one more for such conditions. Not timed.
