# Files of a merge whose commit had expired stayed for good

Fixed. Listed as known bug 31.

**Found by** the author of the sweep, by reading.

**How it showed.** A command was killed after its merge had committed, and the next came after that version had expired. The files of attempts that had lost stayed in the table's folder, and their notes were deleted.

**Cause.** The sweep could no longer tell which files the commit had added, so it kept all.

**Fix.** It lists them in a writer's note. A day later, vacuum deletes those that are neither live nor in a removal record.

**Test.** `MergeLeftoversTest.theFilesOfAMergeWhoseCommitHasExpiredAreLeftToVacuum`, which replaces the test that expected them to stay.

**Cost.** Those paths stay in the lasting claim.
