# An import by a command of format 2 is confirmed after the upgrade, but not served

Open. Breaks the promise that an earlier release refuses a newer store.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/04`: the old `import` exits with 0, and the table answers `not_found`, with the `recover` command that serves it. No row is lost.

**Cause.** That command writes into the store itself, and knows no catalog.

**Fix.** None found. It cannot be made to refuse: at 307fced9 its check of the store uses random names, and `TableFinder.exists` swallows every error that another folder's contents can cause, so only an object in the new table's own folder could stop it. Nor can its log be served unasked, since a half-finished copy of an old table looks the same, and serving those lost commits.

**Test.** `MigrationTest.aTableThatAnOldCommandWritesAfterTheMigrationIsServed` is expected to fail.
