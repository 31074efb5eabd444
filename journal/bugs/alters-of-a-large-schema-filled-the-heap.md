# Many alters of a large schema killed a small coordinator, at every start

Fixed. Listed as stress/04. Breaks B1, L1 and L12.

**Found by** the independent stress test.

**How it showed.** After 60 alters of a schema of 874 KiB, `history` ended a 256 MiB coordinator with `OutOfMemoryError`, and so did each later start.

**Cause.** Each alter's slot holds the whole definition, 4 MB once decoded. A reader decoded 16 slots at once with no bound on their bytes,
and the cache weighed a slot by its stored size.

**Fix.** Slots that are read ahead stay undecoded, and those over 8 KiB take their bytes from one allowance of the process. Without room, a
reader goes one slot at a time. Decoded definitions share their equal columns, the cache weighs slots and roots with their definitions, and few
long objects are decoded at once. This also bounds the slots read ahead that [were left uncounted](../uncounted-memory.md).

**Test.** `LargeSchemasTest.aTableThatWasAlteredManyTimesHasAHistoryAndOpensAgain`.

**Cost.** On S3, a slot of more than 64 KiB that is read ahead takes two requests. On a directory, slots that are read ahead are decoded in turn. Not measured.
