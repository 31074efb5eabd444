# A Spark MERGE from its own target doubled or deleted appended rows

Fixed. Breaks B3, B4, E3, E5.

**Found by** an independent test of the connector.

**How it showed.** Under steady appends, `mergeInto` from the target itself inserted appended rows again, also if it only inserted. A
`MERGE WITH SCHEMA EVOLUTION` with `WHEN NOT MATCHED BY SOURCE` deleted some. So did 0.2.0.

**Cause.** Source and target were at two versions, and appends in between never conflict. Spark refreshes a frame after it has loaded the
target, and loads the target again after it has added columns.

**Fix.** `TargetVersion` moves the target to the version that the statement's own plan scans, and Spark plans the statement again. The target's
scan in a `MERGE` that only inserts moves to a newer source's version.

**Test.** `OneVersionTest.aNewerSourceInsertsNoAppendedRowAgain` and `aMergeThatAddsAColumnActsOnTheVersionOfItsSource`.

**Cost.** Where the versions differ, a look at the history and a second planning. An older source from a cache is treated
[as a checkpoint is](spark-checkpoint-merge-deleted-appends.md).
