# A path that format 1 vacuumed can be added without its file

Fixed for entries with their `modificationTime`, and otherwise open. Breaks the promise that such a path needs a file again.

**Found by** an independent model tester (`verification/finds/operator/22`).

**How it showed.** After the upgrade, a commit added the entry again, and every query failed on the missing file.

**Cause.** Format 1 left no tombstones.

**Fix.** In a log that began in format 1, an entry needs its file if it is dated within the log's life and over a retention ago (`Format1Entries`), unless the table has entries alone. Such an entry is not one whose file comes later.

**Still open.** An entry with another date, or none, cannot be told from a new one. Counting all paths of such a table as forgotten would refuse new entries whose files come later or never, which is right today.

**Second reading.** An independent model reviewer agrees that such an entry cannot be told from a new one, but finds that the argument does not hold. The manual already says that the coordinator looks for each file that vacuum may once have deleted, and a forgotten range already refuses new entries without files.
Left to try: in a log that began in format 1, look for every added file unless `storedAfter` answers for it. `mayHaveFiles` already exempts tables of entries alone. A writer to the others would have to store its files first.

**Test.** `StoredTablesTest.anEntryOldEnoughForFormat1ToHaveVacuumedNeedsItsFile`. `aFileThatFormat1HasVacuumedIsKeptOutAlsoIfItsEntryHasNoDate` is expected to fail.

**Cost.** In a log that began in format 1 or 2, each commit reads its adds once more.
