# The way to replace a refused file showed its rows twice

Fixed. Listed as Z6.

**Found by** an independent model reviewer, in the manual.

**How it showed.** The remedy for a file that an engine would misread was an append and then a removal. The version between them had the rows twice, for good.

**Fix.** `append --replace` does both in one commit, which conflicts if the file has changed meanwhile. The refusals name it.

**Test.** `StockSparkTest.theRemedyThatTheRefusalNamesWorks`.

**Cost.** None known.
