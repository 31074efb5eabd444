# A refused import kept Delta's new files for good

Fixed. Broke the promise that vacuum removes a link which no version needs.

**Found by** a model tester of the [links to imported files](delta-vacuum-after-import.md).

**How it showed.** The table deleted a row, Delta compacted the file, and the next import was refused. It had linked Delta's new file, so the row outlasted both vacuums and Delta's folder.

**Cause.** Files were linked as the log was read. Vacuum finds a link only by the removal of its entry.

**Fix.** A compaction's files are linked after it has been accepted. An import that is killed or overtaken between its links and its commit still leaves them, until a later one takes those files.

**Test.** `LogReplayTest.aCompactedFileIsNotLinkedIfTheTableDoesNotFollow`.

**Cost.** Those Delta commits are read again.
