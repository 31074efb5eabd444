# An upsert from the program's own copy brought back a deleted row

Fixed.

**Found by** a model tester.

**How it showed.** The program copied a table by JDBC, by `saveAsTextFile` or through pandas. Another writer deleted a row, and a `MERGE` from the copy inserted it again.

**Cause.** Only Spark's writes of files and of Ledgerline's tables counted as copies, and only frames as resting on collected rows.

**Fix.** Writes to databases and other catalogs are copies, all in one place. After a program has collected whole rows, any file or foreign table that Spark did not fill may hold them, so others' updates and deletes in those rows' files stop a `MERGE` or `UPDATE` that reads one. A collect of fewer columns, such as a watermark, does not count, or every loading job would be refused. So a hand-made copy of some columns is still unguarded.

**Test.** `StaleRowsTest.aCopyThatTheProgramStoredByItselfUndoesNoDelete` and `norDoesOneInAnotherSystem`.

**Cost.** The twin that merges a supplier's file after such a collect and another's change must read again or say `none`.
