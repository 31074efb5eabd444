# A rename lost a batch of Kafka Connect's records

Fixed, unless another table takes the old name first. Listed as writers/13. Breaks E21.

**Found by** an independent model tester.

**How it showed.** The records of one commit interval never arrived. The sink logged "Table not found, skipping commit".

**Cause.** The sink keeps its uncommitted files in a topic, under the table's name. It drops them if a load of that name answers 404.

**Fix.** For clients other than PyIceberg, a load of a free name follows the renames that freed it. Under that name only Kafka Connect's commits are taken,
and no plan. Another error in place of the 404 would not do: the topic keeps the old name, so the sink would fail for good, whatever its settings.
That is what a token gets which does not cover the new name, until it does.

**Test.** `SparkAppendTest.kafkaConnectAloneCommitsItsBacklogUnderATablesFormerName`.

**Cost.** A Java client can describe a table by its former name, and hears of the rename only when it reads or commits.

**Why the rest is open.** The sink also drops its batch if the name gives a table with another UUID. Its load is the same request as any other, so it gets the new table.
With the old UUID on the new table, it would commit the batch to the wrong one.
