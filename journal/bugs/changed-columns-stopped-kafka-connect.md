# Dropping or renaming a column stopped Kafka Connect for good

Fixed.

**Found by** an independent model tester.

**How it showed.** After `alter --drop-column`, 97 of 453 records had arrived, and no later one did.

**Cause.** The sink's open file had the column, and was refused for it. The sink sends a file again with every later commit. After a rename, it stored files that no commit could take.

**Fix.** A file with field ids may hold dropped fields. Where a name would make every new file unfit, the load's `write.format.default` stops a Java writer before it stores one, so its records stay in their source.

**Test.** `test_an_append_that_began_before_a_drop_lands`, and `SparkAppendTest.aWriterStoresNoFileThatItsCommitWouldRefuseForItsNames`.

**Cost.** None known.
