# A writer that was paused for a day left files that vacuum never took

Fixed for `append` and `optimize`.

**Found by** an independent tester, as a lead.

**How it showed.** An `optimize` that was paused for over a day left five files for good. That run was not repeated; the test forces the order below.

**Cause.** Vacuum took the overdue note and the files stored so far. The writer then stored the others, failed to commit, and left them to a vacuum that no longer had their names.

**Fix.** A writer that leaves its files to vacuum notes them again if its note is gone.

**Test.** `AppendTest.vacuumDeletesWhatAPausedWriterStoredAfterItsNoteWasTaken`.

**Cost.** A look for the notes after a failed commit. A writer that is killed between such a pause and its commit still leaves those files.
