# Iceberg's numbered streams never gave way

Fixed. Not listed. Breaks E25.

**Found by** an independent review.

**How it showed.** After 1,000 Spark streams or epochs' apps, every new stream was refused, however long the others had been silent.

**Cause.** A mark and its batch's number could only go together, and without the number a repeat would land twice.

**Fix.** The mark goes and the number stays, among the 10,000 that a table keeps of apps.

**Test.** `StockAppendTest.whenMarksAreFullThoseOfSilentStreamsGiveWayButNoBatchsNumber`.

**Cost.** None.
