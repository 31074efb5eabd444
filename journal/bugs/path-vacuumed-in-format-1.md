# A path that format 1 vacuumed can be added without its file

Fixed for entries with their `modificationTime`, and otherwise open. Breaks the promise that such a path needs a file again.

**Found by** an independent model tester (`verification/finds/operator/22`).

**How it showed.** After the upgrade, a commit added the entry again, and every query failed on the missing file.

**Cause.** Format 1 left no tombstones.

**Fix.** In a log that began in format 1, an entry needs its file if it is dated within the log's life and over a retention ago (`Format1Entries`), unless the table has entries alone. Such an entry is not one whose file comes later.

**Still open.** An entry with another date, or none, cannot be told from a new one. Counting all paths of such a table as forgotten would refuse new entries whose files come later or never, which is right today.

**Test.** `StoredTablesTest.anEntryOldEnoughForFormat1ToHaveVacuumedNeedsItsFile`. `aFileThatFormat1HasVacuumedIsKeptOutAlsoIfItsEntryHasNoDate` is expected to fail.

**Cost.** In a log that began in format 1 or 2, each commit reads its adds once more.
