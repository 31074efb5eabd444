# `--newest-by` inserted a row once for each copy that it had deleted

Fixed.

**Found by** a model tester (`python/10`).

**How it showed.** The table had a key twice. A feed deleted it and inserted one row, and the table had that row twice.

**Cause.** Events are folded over each stored row by itself.

**Fix.** The fold notes the step that deleted each copy. Only the copy that went last takes the insert, and none does if a copy stays.

That needs all copies in one batch of files. Tasks note which keys they inserted again and which they met in several batches, and a key that is both is refused. Letting the last task insert such rows would be exact, but a worker of 0.5.0 in that place would lose them.

**Test.** In `FoldedEventsTest`, `aKeyThatTheTableHasTwiceEndsAsIfEachEventWereMergedByItself` and `aKeyThatSeveralTasksHaveIsNotInsertedByEach`.

**Cost.** One window over the rows that have several events.
