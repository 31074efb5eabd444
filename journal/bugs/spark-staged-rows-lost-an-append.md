# An overwrite from staged rows removed another writer's append

Fixed for the application's own copies. It had been listed as a limit.

**Found by** the author, and shown by an independent model tester.

**How it showed.** A job wrote a table's rows to files, another writer appended, and the job overwrote the table from those files. The append was gone.

**Cause.** Files and other tables counted as plain values.

**Fix.** `Copies` notes where the application writes what it has read of a table, and follows that from place to place. A statement that reads such a place is judged as collected
rows are, against other writers' commits. A copy can also be moved, or made by pandas. So every read of the application counts against an overwrite or a `BY SOURCE` clause, by [the rule on overwrites](../spark-overwrite-rule.md).
Treating a copy as a checkpoint was dropped: a staging table that is emptied and filled again would have stopped a lone loop.

A copy by time travel counts from the version that was the newest when it was read, so it can still undo a bad load on purpose. A stream's counts from the version that the stream has reached, wherever it writes.

Counting every unknown source also stops jobs that export a table and reload it from elsewhere. Exempting older sources [lost appends](spark-took-a-copy-for-unrelated.md), and was undone.

**Second reading.** An independent model reviewer finds that the argument holds for a copy that bears no mark, such as the test's CSV. The premise is that an overwrite from a supplier's files must run beside appenders.
It does not hold for a Parquet copy by another Spark application. Left to try: put the table's id and version into the metadata of a scan's columns. Spark keeps that in the footers it writes, so an overwrite could take it as its `readVersion`.

**Test.** `CopiesTest`. `TwinJobsTest.aCopyInFilesUndoesABadLoad` made the very calls of this bug on purpose. It now expects `conflict`, and then its old result with `readVersion = none`.

**Cost.** An application that has read a table, and overwrites it after another's write from unrelated rows, must say `readVersion = none`. Time travel makes one more request.

**What stays open.** Only a stated `readVersion` guards a copy that another application or program made, and only a `serializable` table demands one. `CopiesTest.aCopyByAnotherProgramUndoesNoAppendUnasked` is expected to fail.
Such a job has the same files, plan and log as a first load from a supplier's files. Two ways were worked out and dropped. Refusing files that are older than the target's last commit stops nearly every load of a table that has appenders.
A mark beside the copy would be written into the user's folders after the write has returned, and would miss every copy that Spark did not make.
