# A recovery under a renamed table's name lost Kafka Connect's records

Fixed by refusal. Broke E21.

**Found by** the independent test of [the fix for renames](rename-lost-a-kafka-connect-batch.md).

**How it showed.** A table was renamed under a running sink, and its backup was recovered under the old name. Of 181 records, 39 reached neither table.

**Cause.** Only creates and renames asked whether a sink still holds the name. The sink drops a batch if its name shows another table.

**Fix.** A recovery asks too, before it copies anything, and gets the same `conflict`. A table whose log is damaged holds no name.

**Test.** `SparkAppendTest.aNameStaysWithKafkaConnectWhileItsTableTakesAppends`.

**Cost.** A recovery under a former name reads the renamed table's log.
