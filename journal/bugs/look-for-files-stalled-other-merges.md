# While one merge's files were looked for on S3, all other tables' merges hung

Fixed.

**Found by** a model tester.

**How it showed.** At 256 MiB and 0.1 s from MinIO, a merge committed 26,000 files, ten in each folder. Another table's result of one file had no answer after 65 s, against 0.7 s alone. By arithmetic, 2M files would have taken half an hour.

**Cause.** The look ran in the class `FOREGROUND`, and held five eighths of the connections. Results are `BULK`, which may begin only below three eighths.

**Fix.** A merge's files are [looked for as its results arrive](../required-files.md#the-look), and any look for over 256 files is bulk work. That alone would queue other bulk calls behind hundreds, and starve upkeep, which comes after them.
So each table's first few calls of a lower class may pass that class's limit, by an eighth of the connections (`Connections`).

**Cost.** A result is answered only once its files are found: one listing for each thousand neighbours, or a request for each scattered file. The commit lists again, and asks for 10,000 scattered files at most.

**Test.** `ConnectionsTest`, and `RequiredFilesTest.manyFilesAreLookedForAsBulkWork` and `scatteredFilesInABucketAreLookedForAsResultsArriveAndSampledAtTheCommit`.
