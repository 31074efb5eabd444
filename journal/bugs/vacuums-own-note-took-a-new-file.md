# Vacuum's own note made it delete a file that was a moment old

Fixed.

**Found by** an independent model tester (`verification/finds/core/45`).

**How it showed.** A job stored a dead file's path again and died. A day later the next job did the same, and vacuum deleted its file before the commit.

**Cause.** Vacuum puts a new file off with a note, and then went by the note's age alone.

**Fix.** Such a note says that it is vacuum's. A file of it that is under a day old gets another note.

**Test.** `StoreDatesTest.aFileThatIsStoredOnceMoreGetsAnotherDay`.

**Cost.** One more look at each such file.
