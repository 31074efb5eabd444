# A Spark overwrite from the table's own feed removed an append

Fixed. Shown by `verification/finds/clients/42`. Breaks E2 and E4.

**Found by** an independent tester of the clients.

**How it showed.** `INSERT OVERWRITE t SELECT … FROM t WITH (readChangeFeed = true, startingVersion = 1)` removed a row that was appended after the feed had chosen its end.

**Cause.** Every feed counted as time travel, so the overwrite took the files of a later version than its rows came from.

**Fix.** A feed that names no end is a read of the version at which it ends, for statements, copies and collected rows alike. One that names its end is time travel, whose copies are guarded too.

**Test.** `CopiesTest.aFeedWithoutAStatedEndIsAReadOfItsLastVersion`.

**Cost.** A write to a table from its own feed conflicts with others' rewrites, like any write that reads its target.
