# An overwrite from staged rows removed another writer's append

Fixed. It had been listed as a limit.

**Found by** the author, and shown by an independent model tester.

**How it showed.** A job wrote a table's rows to files, another writer appended, and the job overwrote the table from those files. The append was gone.

**Cause.** Files and other tables counted as plain values.

**Fix.** `Copies` notes where the application writes what it has read of a table, and follows that from place to place. A statement that reads such a place is judged as collected
rows are, against other writers' commits. A copy can also be moved, or made by pandas. So if an overwrite or a `BY SOURCE` clause takes stored rows of unknown origin, every read of the application counts.
Treating a copy as a checkpoint was dropped: a staging table that is emptied and filled again would have stopped a lone loop.

**Test.** `CopiesTest`. `TwinJobsTest.aCopyInFilesUndoesABadLoad` made the very calls of this bug on purpose. It now expects `conflict`, and then its old result with `readVersion = none`.

**Cost.** An application that has read a table, and overwrites it from unrelated files after another's write, must say `readVersion = none`.
Only a stated `readVersion` ties a copy that another application made, or one made by time travel or by a stream, to its version. `TwinJobsTest.aCopyByTimeTravelUndoesNoAppendUnasked` shows that, and is expected to fail.
