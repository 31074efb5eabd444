# A continuous Spark stream doubled rows after a restart

Fixed. Listed as leads-rows/02. Breaks E6.

**Found by** the independent test of leads in the row commands.

**How it showed.** After two kills, 478 rows held 459 distinct values.

**Cause.** A continuous query cuts its epochs anew when it restarts, so an epoch's number does not name the same rows.

**Fix.** Such a stream is refused before it writes.

**Test.** `ExactValuesTest.aContinuousStreamIsRefusedBeforeItWrites`.

**Cost.** Streams need a trigger with micro-batches.
