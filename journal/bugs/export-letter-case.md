# An export passed a column in another letter case

Fixed. Listed as formats/06. Breaks D7, D8.

**Found by** the independent test of other formats.

**How it showed.** delta-rs and Polars read the column as null.

**Cause.** Only the catalog checked spelling.

**Fix.** The check moved into `Hazards`, at any depth. The export is refused, and `verify --data` gives a notice of the file.

**Test.** `MisleadingFilesTest.aColumnInAnotherLetterCaseIsRefused`, `ParquetCheckTest`.

**Cost.** The catalog now also refuses such a file if its ids agree.
