# A path that format 1 vacuumed can be added without its file

Open. Breaks the promise that such a path needs a file again.

**Found by** an independent model tester (`verification/finds/operator/22`).

**How it showed.** After the upgrade, a commit added the entry again, and every query failed on the missing file.

**Cause.** Format 1 left no tombstones.

**Fix.** None built. Counting all paths of such a table as forgotten would also refuse new entries whose files come later or never, which is right today.

**Test.** `StoredTablesTest.aFileThatFormat1HasVacuumedIsKeptOut` is expected to fail.
