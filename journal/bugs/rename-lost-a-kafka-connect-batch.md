# A rename lost a batch of Kafka Connect's records

Fixed, but for a sink's very first batch. Listed as writers/13. Breaks E21.

**Found by** an independent model tester. The author found the last two ways below by reading the sink.

**How it showed.** The records of one commit interval never arrived. At most, the sink logged that it skipped a commit.

**Cause.** The sink keeps its uncommitted files in a topic, under the table's name and UUID. It drops them if a load of that name shows it anything unexpected.

**Fix.** The log keeps the name under which a sink commits (`KafkaSinks`).

| The load showed | Now |
| --- | --- |
| No table, after a rename | For clients other than PyIceberg, it follows the renames to a table that takes appends, or whose sink still uses that name. There only Kafka Connect's commits are taken, and no plan |
| Another table, which took the old name | A create, or a rename to that name, gets `conflict` until the sink has committed under another, or `iceberg.appends` is off. The table itself may take its name back |
| Another table or none, after `recover --replace` | That gets `conflict`, and names the way on: stop the sink, pass `--discard`, and set its offsets back |
| Later offsets, which the same round had just committed under the new name | Each name shows only the offsets that were committed under it |

**Dropped.** Another error in place of the 404: the topic keeps the old name, so the sink would fail for good. That is what a token gets which does not cover the new name, until it does.
Showing the old UUID on the new table: the sink would send both tables' files in one commit, and other Java writers would lose their guard against a changed table.
Telling the sink by a cookie: only one of its tasks commits, so the others would write for the new table, and their files would be dropped. Its loads carry no header of their own.

**Test.** In `SparkAppendTest`: `kafkaConnectAloneCommitsItsBacklogUnderATablesFormerName`, `aNameStaysWithKafkaConnectUntilThatHasMovedOn`, `aTableThatKafkaConnectWritesIsReplacedOnlyByItsId`,
`kafkaConnectFindsUnderEachNameTheOffsetsThatItCommittedThere` and `theFormerNameOfATableThatTakesNoAppendsIsNoTable`.

**Cost.** A sink that has stopped holds its name too, since nothing tells it from one with an open file. A create of a former name reads the renamed table's log.

**What stays open.** A sink that has never committed looks like any Java reader.

- It holds no name, and stops no recovery. Holding the name of every table that takes appends would stop the swaps of all other writers. `aNameStaysWithKafkaConnectBeforeItsFirstCommit` is expected to fail.
  The name is also free between the two commits of a round that has files under both names, if the one under the new name comes first.
- For its sake, the former name of a table that takes appends can be loaded, so Spark's `tableExists` is true for it. The catalog's own check says no. `norIsThatOfOneThatTakesThem` is expected to fail.
