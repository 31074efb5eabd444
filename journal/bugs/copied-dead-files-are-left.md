# Vacuum leaves dead files on a store that was copied in two passes

Open, but narrower and no longer silent. Breaks O6. It came with the guard for [a new file under a dead name](new-file-under-a-dead-name.md).

**Found by** the independent test of the fixes.

**How it showed.** Files that were added and removed between two passes of a copy stayed for good. Vacuum reported none, and dropped their removal records.

**Cause.** Vacuum leaves a file that the store dates after its removal, unless the log's first slot is as new. That slot came with the first pass, and the file with the second.

**Fix.** `ClaimedFiles` compares with the store's date of the removal's own slot, where that is later. Each file that is still left is named in a warning in the coordinator's log, in a dry run too.

**Still open.** A file that is copied over a second after that slot is left, as in any large copy that takes the log first. So is one whose slot has been cleaned up. By its date, it cannot be told from a new file that a writer is about to commit, and to keep a dead file does less harm than to delete a needed one.

**Test.** `StoreDatesTest.aDeadFileThatIsCopiedWithItsRemovalIsDeleted`. `soIsOneThatIsCopiedAfterItsRemoval` is expected to fail.

**Cost.** A search of the log and up to two more requests for each round of vacuum.
