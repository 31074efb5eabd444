# A Spark upsert from three kinds of copy brought a deleted row back

Fixed. Shown by `verification/finds/clients/47`. Breaks rule 6 of [Spark's transactions](../../docs/spark.md#transactions).

**Found by** an independent tester of the clients.

**How it showed.** A job copied a table, another writer deleted a row, and the job's upsert from the copy succeeded. The copy was a stream's sink, was written from collected rows, or was read through an RDD.

**Cause.** An upsert is held only against copies that it is known to read. A stream's was noted under no place, collected rows were not followed into a write, and an RDD's files were not looked at.

**Fix.** A stream's position holds for its sink, and for wherever its `foreachBatch` writes the batch. A written frame passes on the reads behind it. An RDD of a query's files names them.

**Test.** `CopiesTest.anUpsertFromACopyOfAnyKindBringsNoDeletedRowBack`.

**Cost.** A frame that would be refused on suspicion is refused after it was staged, too.
