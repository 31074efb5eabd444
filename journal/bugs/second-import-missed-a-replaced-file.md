# A second Iceberg import missed a file that came back under its path

Fixed. A wrong answer.

**Found by** a model tester.

**How it showed.** Iceberg dropped `rates.parquet`, and added another file of that name and size. The import committed nothing, and kept the old prices. A path that Iceberg came to list twice was taken once.

**Cause.** An Iceberg file was known by its path and size alone.

**Fix.** The import looks at each file, for its time and its ETag or time of last change. Files without a UUID in their names are copied, and plans name the links of the others. A file that is listed twice is refused by name.

**Test.** `ImportsPropertyTest.anIcebergFileThatComesBackUnderItsNameIsTakenAnew` and `IcebergImportTest.aFileThatIsListedTwiceIsRefusedByNameFirstOrLater`.

**Cost.** One `stat` for each file, or on S3 a share of a listing or one HEAD. An entry of 0.5.0 has no time, so a file of the same size in the place of one with a UUID is missed there.
