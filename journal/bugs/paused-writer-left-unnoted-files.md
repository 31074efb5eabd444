# A writer that was paused for a day left files that vacuum never took

Fixed for `append`, `optimize` and Spark.

**Found by** an independent tester, as a lead.

**How it showed.** An `optimize` that was paused for over a day left five files for good. That run was not repeated; the test forces the order below.

**Cause.** Vacuum took the overdue note and the files stored so far. The writer then stored the others, failed to commit, and left them to a vacuum that no longer had their names.

**Fix.** A writer that leaves its files to vacuum notes them again if its note is gone. A Spark task may never learn that its files go unused, so it looks each time that it has stored some.

**Test.** `AppendTest.vacuumDeletesWhatAPausedWriterStoredAfterItsNoteWasTaken`, and `PausedTaskTest`.

**Cost.** A look for the notes after a failed commit, and one HEAD in each Spark task. A writer that is killed between such a pause and its commit still leaves those files.
