# A data file that was cut short was called a bad request

Fixed. Breaks K4.

**Found by** an independent model tester.

**How it showed.** `query` of a table with a shortened file got `bad_request`, where the manual promises `corrupt` and a remedy.

**Cause.** A file's checksums lie at its end. Without them it passed for another writer's, whose committed size is not believed.

**Fix.** A file of another size than was committed is also damaged if it does not end as Parquet does.

**Test.** `DamagedFilesTest.aFileThatIsCutShortIsDamaged`.

**Cost.** None.
