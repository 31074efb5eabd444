# An export of over 20,000 files checked no types

Fixed. Listed as formats/11. Breaks D8.

**Found by** the independent test of other formats.

**How it showed.** delta-rs read a stored 1.5 as 1.

**Cause.** The check was skipped to save requests.

**Fix.** Every footer is read. A `NOT NULL` column that some file is not known to fill is exported as nullable, since
Spark makes up values for its nulls.

**Test.** `MisleadingFilesTest.theFilesOfALargeTableAreCheckedToo`,
`aRequiredColumnThatAFileLeavesNullIsExportedAsNullable`.

**Cost.** At least one request for each file, at any size.
