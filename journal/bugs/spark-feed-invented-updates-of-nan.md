# Spark's feed invented updates of rows with a NaN

Fixed. Breaks G1 and G2.

**Found by** an independent model tester.

**How it showed.** An `UPDATE` of one row also showed as an update of another in its file, which held a NaN from NumPy.

**Cause.** Rows were compared as bytes, and Java's Parquet writer stores every NaN in one form.

**Fix.** `RowDifference` gives all NaNs the same bits before the comparison, at any depth. The two zeros still differ.

**Test.** `ExactValuesTest.toTheFeedAllNaNsAreEqualAndTheTwoZerosDiffer`.

**Cost.** One more pass over each compared row.
