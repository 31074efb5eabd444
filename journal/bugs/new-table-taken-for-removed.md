# Requests that met a table's first create were told that its folder was removed

Fixed. Breaks C5. It came with the fix of [late-slot-in-a-removed-folder](late-slot-in-a-removed-folder.md), and was in no release.

**Found by** the independent test of that fix.

**How it showed.** Twelve callers each created a table if it was absent. For some names they got 503, and once nobody got 201.

**Cause.** One thread found the log empty, slot 0 was written, and a second thread learned the log's origin. The first then took
an empty log with a known origin for a removed one.

**Fix.** That counts only if the origin was known before the log was read.

**Test.** `RemovedFolderTest.aLogThatBeginsDuringALookIsNotTakenForRemoved`.

**Cost.** None.
