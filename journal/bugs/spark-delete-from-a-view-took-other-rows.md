# Spark's DELETE from a view took other rows

Fixed. Breaks E2.

**Found by** an independent model tester.

**How it showed.** A `DELETE` from a view or `WITH` query of one partition emptied the table. One from a view with `due AS day` tested the table's `day`. One from a view of an old version changed the present one
(`verification/finds/clients/06` and `07`).

**Cause.** Spark deletes from whatever it can optimize into one scan. The connector took over the view's partition filter, and dropped its projection, so that a bare scan was left.

**Fix.** `DeleteTarget` looks at the statement as it was analysed, and accepts only all rows of the table with the tested columns unchanged. The table itself calls it, so it needs no extension.
A table that was loaded by time travel takes no write. Spark itself refuses `UPDATE` and `MERGE` on a view.

**Test.** `WholeFilesTest.aDeleteThroughAViewOfOtherRowsOrValuesIsRefused` and `aViewOfAllPresentRowsMayStandForItsTable`.

**Cost.** Such a statement must name the table, as must one that tests a `CHAR` column.
