# Spark gave a deletion vector to a file whose entry miscounts its rows

Fixed. Breaks G1.

**Found by** an independent model reviewer, by reading.

**How it showed.** An entry stated 5 of its file's 10 rows. A `DELETE` of one showed in the feed as that of six.

**Cause.** `VectorWriter` believed `numRecords`, where the row commands check the footer.

**Fix.** It checks the footer too, and writes such a file anew, with a true count.

**Test.** `DeletionVectorsTest.aFileWhoseEntryMiscountsItsRowsIsWrittenAnew`.

**Cost.** One read of a footer for each marked file.
