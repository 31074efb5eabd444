# Spark took a copy for unrelated rows, and removed an append

Fixed. The exemption that had the fault was never released.

**Found by** the independent test of [the exemption for unrelated sources](spark-staged-rows-lost-an-append.md).

**How it showed.** An overwrite removed another writer's append in three jobs. One moved its copy's files into a folder that it had since filled with other rows.
One wrote collected rows over a file that a frame had listed before. The third's driver had a clock that was a minute ahead, and had a command append its collected rows to a staging table.

**Cause.** A folder that the application had filled was exempt if no file was newer than that write. Files' dates came from the listing. And a table's date, which the coordinator gives, was compared with the driver's clock.

**Fix.** Mending those three still left two ways: a copy from before the job's first read, and a staging table that was filled through literals. Dates only guess where rows came from, so the exemption is gone.

**Test.** In `CopiesTest`: `soMayThoseInAFolderThatTheJobHasSinceFilledWithOtherRows`, `soMayOneThatWasRewrittenAfterSparkHadListedIt` and `aCopyThatIsOlderThanTheJobsReadIsGuardedToo`.

**Cost.** A job that exports a table and reloads it from elsewhere needs `readVersion = none` if another writer came between.
