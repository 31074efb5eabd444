# A gzip file with a damaged later member lost its rows

Fixed. Listed as leads-rows/03. Breaks W1.

**Found by** the independent test of the leads on row commands.

**How it showed.** Two joined members, the second cut, damaged or after padding, appended the first one's rows with exit 0.

**Cause.** `GZIPInputStream` takes any fault in a later header for the end.

**Fix.** Commons Compress reads the members, and refuses anything after one that is neither another nor zeros up to the end.

**Test.** `WholeFileTest.aGzipFileIsReadToItsLastMemberOrRefused`.

**Cost.** Four more jars for the row commands.
