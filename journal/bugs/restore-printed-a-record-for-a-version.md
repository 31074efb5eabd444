# `restore` printed a whole description in place of a version

Fixed before any release.

**Found by** an independent model tester, in the fix of [a repeated restore](repeated-restore-command-said-expired.md).

**How it showed.** After a restore to a version without some column, the command's note read "although version TableInfo[version=1, time=…] lacked them".

**Cause.** The fix made a variable hold the version's description instead of its number, and no test read the note.

**Fix.** The note has the number.

**Test.** `CommandsTest.aTableIsAlteredRestoredAndDropped`.

**Cost.** None.
