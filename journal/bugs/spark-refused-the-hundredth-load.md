# A job that loaded one partition was refused after a hundred rounds

Fixed. It came with [another fix](spark-staged-rows-lost-an-append.md), and was never released.

**Found by** an independent model tester of fixes.

**How it showed.** A job collected one value of a table, and then overwrote a partition from another table again and again. Another writer appended only to a different partition. From round 101 on, each load got `conflict`.

**Cause.** Each load compared all of the others' commits since the read anew, and gave up at 100 stretches of them.

**Fix.** The check of a condition begins where its last one ended. If there are still too many stretches, it compares the matching files at both ends.

**Test.** `CopiesTest.anOldReadDoesNotStopLoadsOfPartitionsThatNobodyElseWrites`, which fails with the fix taken out. Another program fills its source after the read, since an older source is no longer suspected.

**Cost.** A read keeps up to 1,000 conditions. The first load of a partition is still refused if others have written and the read's version has expired, or the columns have changed since.
