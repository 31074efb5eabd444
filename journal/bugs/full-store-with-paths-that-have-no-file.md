# A full store stayed full if most removed paths had no file

Fixed. Listed among the leads of the known bugs. Breaks F6.

**Found by** an independent test, once. The author of the fix showed it in a test.

**How it showed.** Vacuum failed for lack of room each time, although some dead files were large.

**Cause.** The claims of paths without files used up the ballast's room, and freed none. And once the ballast was gone, vacuum no longer fell back to claiming one run at a time.

**Fix.** Vacuum falls back whenever the store says that it is full. It then claims only the paths that have a file, and writes its tombstones without merging them.

**Test.** `FullStoreTest.pathsWithoutFilesDoNotUseUpTheRoomThatVacuumNeeds`.

**Cost.** On a full store, vacuum asks for each file's date twice.
