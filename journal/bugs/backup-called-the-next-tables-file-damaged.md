# `backup` called the file of a name's next table damaged

Fixed.

**Found by** an independent model tester (`verification/finds/operator/42`).

**How it showed.** Two tables with a file of the same path and size swapped names. Each backup then ended with `corrupt`, or left the file out.

**Cause.** [The guard against rot](rot-replaced-a-sound-copy.md) compared the file with the other table's copy.

**Fix.** After another table's backup, every file that differs is new. So is one whose entry has another `modificationTime` than in the last backup, where the commits between them have expired.

**Test.** `LastingBackupsTest.soIsTheFileOfTheNextTableOfTheName` and `soIsOneWhoseEntryHasAnotherDateOnceTheLogCannotTell`.

**Cost.** A table that gets its name back is not compared with its own earlier copies in its first backup. Those copies stay.
