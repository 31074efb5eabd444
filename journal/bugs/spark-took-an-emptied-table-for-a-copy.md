# An emptied staging table stopped every later merge from it

Fixed. It came with [another fix](spark-staged-rows-lost-an-append.md), and was never released.

**Found by** an independent model tester of fixes.

**How it showed.** A job staged rows of a table, truncated the staging table, and filled it with unrelated rows. After another writer's delete, each `MERGE` from it got `conflict`.

**Cause.** Only an overwrite ended what `Copies` knew of a place.

**Fix.** So do `TRUNCATE` and a `DELETE` without a condition. The read still counts against overwrites, since its rows may have been taken elsewhere.

**Test.** `CopiesTest.aTableThatWasEmptiedIsNoCopyAnyMore`.

**Cost.** A staging table that is emptied by a condition, or by another application, still counts as a copy.
