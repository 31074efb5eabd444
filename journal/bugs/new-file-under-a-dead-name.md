# Vacuum deleted a new file under a dead file's name

Open, but for a far shorter time. Listed as known bug 4. Breaks K7 and K8.

**Found by** the author of vacuum, who documented it. The independent test of the operator's tools showed it for the name of an imported file, which had never been in the table's folder.

**How it showed.** A writer stored a file under a name whose removal had expired. Vacuum deleted it, and the commit was then accepted. Vacuum also reported imported files as deleted, though it leaves them under their root.

**Cause.** Vacuum went by the name alone.

**Fix.** `ClaimedFiles` asks the store for each file's date, and leaves one that was stored after the removals that it is claimed for. In a table with a root, a file that is not in the table's folder is not reported.

**Still open.** A file that is stored between that question and the delete, and committed after the vacuum has ended, is lost. So is one whose date is not over a second later than the newest removal that expires with it, or any such file if the store has been copied since the removal. A directory has no conditional delete, and refusing every vacuumed name for good would grow without bound.

**Test.** `StoreDatesTest`: `aNewFileUnderADeadFilesNameIsLeftForItsCommit` and `anImportedFileIsNotReportedAsDeleted`. `soIsOneThatIsStoredWhileVacuumDeletesThatName` is expected to fail.

**Cost.** On S3, one more request for each dead file, where there was one for a thousand, and two for one that is absent. A dead file whose date is changed after its removal, by `touch` or by copying it alone, is left, and named in a warning ([more](copied-dead-files-are-left.md)).
