# A path that format 1 vacuumed could be added without its file

Fixed. Broke the promise that such a path needs a file again.

**Found by** an independent model tester (`verification/finds/operator/22`).

**How it showed.** After the upgrade, a commit added the entry again, and every query failed on the missing file.

**Cause.** Format 1 left no tombstones.

**Fix.** [A commit needs its files](../required-files.md). A guess from the entry's date (`Format1Entries`) misses entries without one. It stays for the tables that the rule exempts, such as one that has been emptied.

**Test.** `StoredTablesTest.aPathThatFormat1HasVacuumedNeedsItsFileWhateverItsDate`. The earlier expected failure stored no data file at all, and so described a table of entries alone, which is exempt.
