# A Spark MERGE added its columns and then failed, if its source was a frame of the target

Fixed, also [after `ADD JAR`](spark-after-add-jar.md). Breaks E5. No rows were written.

**Found by** an independent test of the connector.

**How it showed.** `table(t).withColumn(…).mergeInto(t, …).withSchemaEvolution()` failed with `COLUMNS_MISMATCH`. So did a `MERGE WITH SCHEMA EVOLUTION`
that only inserted into a cached table.

**Cause.** Spark loads a command's tables again before it runs, and refuses one whose columns have changed, even by that command. For a `MERGE` that
only inserts, it also put the cached version in the place of the target.

**Fix.** `EvolvedSources`, a rule of the session extension, first refreshes such a source as Spark does for a query, and keeps the target from being
loaded again.

**Test.** `NewColumnsTest.aFrameOfTheTableItselfAddsAColumn`.

**Cost.** Any `MERGE` now takes a frame of its target that is older than a column. The frame lacks that column.
