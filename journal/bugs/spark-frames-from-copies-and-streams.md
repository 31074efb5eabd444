# Rows that a Spark program took from its own copy, or from a stream, undid an append

Fixed. Shown by `verification/finds/clients/40` and `41`. Breaks rules 5 and 6 of [Spark's transactions](../../docs/spark.md#transactions).

**Found by** an independent tester of the clients.

**How it showed.** A job copied a table, collected the copy, and overwrote the table with a frame of those rows. Another writer's append since the copy was gone. So it was if the rows came from a `foreachBatch`, or from the `memory` sink.

**Cause.** Frames of the program were checked only against what it had collected from the table itself, and copies only against statements that read some folder or table.

**Fix.** Collecting a copy counts as collecting the read that filled it. A program can also read its copy unseen, as with pandas, so an overwrite or a `MERGE` with `BY SOURCE` holds a frame against every copy and stream that came before it.
That includes the batch whose `foreachBatch` is running. The `memory` sink counts as stored rows of unknown origin.

**Test.** In `CopiesTest`, `rowsThatWereCollectedFromACopyAreAsOldAsIt` and the five after it.

**Cost.** An application that has copied or streamed a table is refused such a statement from an unrelated frame, if others have written since. It goes on with `readVersion = none`, or once it has read again.
