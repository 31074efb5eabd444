# A Spark MERGE or DELETE from a checkpoint of its target deleted later appends

Fixed for rows that can be traced. Breaks B3, E3.

**Found by** an independent test of the connector.

**How it showed.** A job checkpointed the table, and another appended. `WHEN NOT MATCHED BY SOURCE THEN DELETE`, or
`DELETE … WHERE id NOT IN (SELECT id FROM checkpoint)`, removed the appended row. So did 0.2.0.

**Cause.** As in [a merge at two versions](spark-merge-at-two-versions.md), the target was newer than the source.

**Fix.** A statement that acts on what its source lacks rewrites the checkpoint's version, so others' appends count as coming afterwards, as in an
overwrite. It is known by `BY SOURCE`, or by a subquery of such rows under a `NOT`. Any other meets the present table: `DELETE … WHERE id IN` must find rows that
were appended since. So does one with only its own application's inserts in between.

**Test.** In `OneVersionTest`: `anOlderSourceDeletesNoAppendedRow`, `aCachedSourceDeletesNoAppendedRow`,
`keptKeysMatchRowsThatWereAppendedSince` and `aJobSeesItsOwnInsertsOrIsRefused`.

**Cost.** Such a statement gets `conflict` if others have appended and no one version fits: its own application has appended too, or its source
is from two versions, or [it also inserts](spark-upsert-missed-appended-rows.md). Absence that is
[spelled otherwise](spark-absence-by-an-outer-join.md) is recognised only in part.

**Tried and failed.** By reasoning only. A `NOT IN` over collected rows is [not guarded](spark-stale-rows-that-pass-for-new.md) against appends. That
would stop every list of keys to keep in an application that has once read the table.

**Since then.** The guard and some of these tests were replaced by [the transaction rule](../spark-transactions.md).
