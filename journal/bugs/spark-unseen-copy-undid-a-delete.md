# An upsert from the program's own copy brought back a deleted row

Fixed for a `MERGE` or `UPDATE` that reads the copy itself. Open for other uses of a copy that the program stored without Spark.

**Found by** a model tester.

**How it showed.** The program copied a table by JDBC, by `saveAsTextFile` or through pandas. Another writer deleted a row, and a `MERGE` from the copy inserted it again.

**Cause.** Only Spark's writes of files and of Ledgerline's tables counted as copies, and only frames as resting on collected rows.

**Fix.** Writes to databases and other catalogs are copies, all in one place. After a program has collected whole rows, any file or foreign table that Spark did not fill may hold them, so others' updates and deletes in those rows' files stop a `MERGE` or `UPDATE` that reads one. A collect of fewer columns, such as a watermark, does not count, or every loading job would be refused. So a hand-made copy of some columns is still unguarded.

**Test.** `StaleRowsTest.aCopyThatTheProgramStoredByItselfUndoesNoDelete` and `norDoesOneInAnotherSystem`.

**Cost.** The twin that merges a supplier's file after such a collect and another's change must read again or say `none`.

**Open.** A second model tester found these with a copy through pandas, at the default isolation. 0.5.0 has them too.

- `DELETE … WHERE id NOT IN (SELECT id FROM copy)` removes another's later append. The check of unseen copies passes over deletes, and over appends.
- An upsert from a staging table or folder that Spark filled from the copy brings back a row that another has deleted. What Spark has filled counts as known, whatever it was filled from.
- An upsert from the copy undoes the program's own `DELETE`. This was seen once, and has no test.

The first two are the expected failures of `HandMadeCopiesTest`. No fix was tried: each would be one more guess about where rows came from, and such guesses have left gaps before. A `readVersion` guards all three.
