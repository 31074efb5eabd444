# Spark took a copy for unrelated rows, and removed an append

Fixed. The exemption that had the fault was never released.

**Found by** the independent test of [the exemption for unrelated sources](spark-staged-rows-lost-an-append.md).

**How it showed.** An overwrite removed another writer's append in three jobs. One moved its copy's files into a folder that it had since filled with other rows.
One wrote collected rows over a file that a frame had listed before. The third's driver had a clock that was a minute ahead, and had a command append its collected rows to a staging table.

**Cause.** A folder that the application had filled was exempt if no file was newer than that write. Files' dates came from the listing. And a table's date, which the coordinator gives, was compared with the driver's clock.

**Fix.** Such a folder's files must all date from that write, and such a table must have that write's version. A local file's date is read anew. Other tables' dates are corrected by the lead of the driver's clock, which each reply shows.

**Test.** In `CopiesTest`: `soMayThoseInAFolderThatTheJobHasSinceFilledWithOtherRows`, `soMayOneThatWasRewrittenAfterSparkHadListedIt` and `aTableIsNoOlderForADriverWhoseClockIsAhead`.

**Cost.** An overwrite looks up the date of each local file of its source.
