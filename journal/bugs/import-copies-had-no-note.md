# A killed import's copies stayed for good

Fixed.

**Found by** the author, by reading.

**How it showed.** An import copies each file that has a deletion vector. If it never committed, nothing named the copies to vacuum.

**Cause.** It wrote no note, as the other writers do.

**Fix.** Each copy is noted before it is stored, and the notes go after the commit.

**Test.** `LogReplayTest.aCopyIsNotedForVacuumUntilItsImportHasCommitted`.

**Cost.** One small write and a delete for each copy.
