# Spark rows that have lost their origin count as new rows

Open. Found while fixing clients/06. Breaks E4.

**Found by** the author, by reading. An independent test showed the broadcast case, with default settings.

**How it showed.** Rows are collected to the driver and made into a frame again, another process appends, and the frame
overwrites the table. The appended rows are removed.

**Cause.** Nothing in Spark links such a frame to the table. The same holds for PySpark's `.rdd`, which runs no
query that a listener hears of, if the table is only on the broadcast side of a join, if Spark drops its empty result, or if
that RDD is itself checkpointed.

**Test.** `ReadsOfTheTargetTest.anOverwriteFromCollectedRowsKeepsWhatWasAppendedSince` and
`anOverwriteFromABroadcastBehindAnRddKeepsWhatWasAppendedSince`, marked as known bugs.

**Tried and failed.** By reasoning only. Taking the last version that the application read would keep rows that an overwrite
with unrelated data must remove. Refusing whenever the table has changed since any read would refuse ordinary overwrites. The
two cases look the same to a connector.
