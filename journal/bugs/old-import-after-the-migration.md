# An import by a command of format 2 was confirmed after the upgrade, but not served

Fixed. Broke the promise that an earlier release refuses a newer store.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/04`: the old `import` exits with 0, and the table answers `not_found`, with the `recover` command that serves it. No row is lost.

**Cause.** That command writes into the store itself, and knows no catalog.

**Fix.** The command cannot be made to refuse: its check of the store uses random names, and it swallows every error that another folder can cause. So `LateMigration` gives the table its record when a request names it or lists the tables.
An unfinished copy of an old table must stay unserved. The slot that created the table tells them apart: it must be dated after the store's mark, and have reached the store within two seconds of that date.
In a directory that goes by the inode's time, which no copy keeps. If clocks disagree or the write stalls, the table still answers `not_found`, with the `recover` command that serves it.

**Test.** `MigrationTest.aTableThatAnOldCommandWritesAfterTheMigrationIsServed`.

**Cost.** Listing the tables also lists the store's folders, and looks into those that have no record.
