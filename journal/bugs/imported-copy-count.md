# The copy of a file with a deletion vector inherited a false count

Fixed. Listed as a lead on other formats. Breaks D4.

**Found by** the independent test of other formats.

**How it showed.** PyIceberg counted 6 for 8 rows, where the Delta log's `numRecords` was false.

**Cause.** The copy's count was the logged one less the deleted rows.

**Fix.** It comes from the copy's footer. If the two differ, the null counts are left out.

**Test.** `DeltaOnSparkTest.theCopyOfAFileWithADeletionVectorIsCountedByItsOwnRows`.

**Cost.** One more read for each copy.
