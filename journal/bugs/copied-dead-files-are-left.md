# Vacuum left dead files on a store that was copied in two passes

Fixed. Breaks O6. It came with the guard for [a new file under a dead name](new-file-under-a-dead-name.md), and was never released.

**Found by** the independent test of the fixes.

**How it showed.** Files that were added and removed between two passes of a copy stayed for good. Vacuum reported none, and dropped their removal records.

**Cause.** Vacuum leaves a file that the store dates after its removal, unless the log's first slot is as new. That slot came with the first pass, and the file with the second.

**Fix.** `ClaimedFiles` compares with the store's date of the removal's own slot, where that is later. A file that is later still cannot be told from one that a writer is about to commit, so vacuum lists it in a writer's note. If no commit has come a day later, it goes as any orphan does, and its path is refused for good.

**Test.** `StoreDatesTest.aDeadFileThatIsCopiedWithItsRemovalIsDeleted` and `soIsOneThatIsCopiedAfterItsRemovalOnceNoCommitHasComeForADay`. While the bug was open, the second expected the first vacuum to delete the file, which no safe rule can do.

**Cost.** A search of the log and up to two more requests for each round of vacuum. Such files go a day late, and their paths stay in the lasting claim.
