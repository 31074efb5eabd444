# An I/O error on slot 0 stopped the table

Fixed. It came with the fix of [late-slot-in-a-removed-folder](late-slot-in-a-removed-folder.md), and was in no release.

**Found by** the independent test of that fix, by reading.

**How it showed.** In a project test, reads and commits got `busy` for as long as slot 0 could not be read.

**Cause.** Slot 0 tells which log a folder holds. Its loss and its damage were tolerated, but a failing read was passed on.

**Fix.** In a directory that can be listed, a slot 0 that fails twice in a row counts as damaged. On S3 it does if the store
lists the next slot and tells its size. A read that got no answer at all is passed on at once, since more calls would only wait as long.

**Test.** `RemovedFolderTest.aFirstSlotThatCannotBeReadStopsNoTable` and `norOnARemoteStore`.

**Cost.** While it fails, as while it is damaged, a new log in the same folder is not told from the old one by it.
On S3 each probe then waits for two failing reads.
