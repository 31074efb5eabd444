# Vacuum deleted a new file under a dead file's name

Fixed. Listed as known bug 4. Breaks K7 and K8.

**Found by** the author of vacuum, who documented it. The independent test of the operator's tools showed it for the name of an imported file, which had never been in the table's folder.

**How it showed.** A writer stored a file under a name whose removal had expired. Vacuum deleted it, and the commit was then accepted. Vacuum also reported imported files as deleted, though it leaves them under their root.

**Cause.** Vacuum went by the name alone, and forgot the name once the file was gone.

**Fix.** `ClaimedFiles` asks the store for each file's date. One that was stored after its removal is left, and no delete is sent for one that is absent. That cannot cover a file that is stored between the question and the delete, or a store whose dates a copy has changed. So before it drops its claim, vacuum logs a tombstone of the paths that it deleted, [kept for good](deleted-file-committed-after-a-week.md), and `VacuumCheck` refuses to add one of those unless the store has a file there. In a table with a root, a file that is not in the table's folder is not reported.

**Test.** `StoreDatesTest`: `aNewFileUnderADeadFilesNameIsLeftForItsCommit`, `aNewFileThatVacuumDeletedUnderADeadNameCannotBeCommittedUntilItIsBack`, `aPathThatHadNoFileIsNeitherDeletedNorRefused`, `tombstonesDoNotPileUp` and `anImportedFileIsNotReportedAsDeleted`.

**Cost.** On S3, one more request for each dead file, where there was one for a thousand, and two for one that is absent. Each round of vacuum writes a tombstone, which is stored twice, and logs one more slot. Commits look their adds up in [a few more runs](tombstones-grew-quadratically.md). The format is unchanged: a tombstone is a spent claim with a marked id. Release 0.2 refuses its paths even if they have a file, and its vacuum can make that last.

**Tried and failed.** Dates alone, which left the race above and [leaked copied files](copied-dead-files-are-left.md).
