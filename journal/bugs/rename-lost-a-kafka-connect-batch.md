# A rename lost a batch of Kafka Connect's records

The loss is fixed. A side effect of the fix is open. Listed as writers/13. Breaks E21.

**Found by** an independent model tester. The author found the last two ways below by reading the sink.

**How it showed.** The records of one commit interval never arrived. At most, the sink logged that it skipped a commit.

**Cause.** The sink keeps its uncommitted files in a topic, under the table's name and UUID. It drops them if a load of that name shows it anything unexpected.

**Fix.** The log keeps the name under which a sink commits (`KafkaSinks`).

| The load showed | Now |
| --- | --- |
| No table, after a rename | For clients other than PyIceberg, it follows the renames to a table that takes appends, or whose sink still uses that name. There only Kafka Connect's commits are taken, and no plan |
| Another table, which took the old name | A create, or a rename to that name, gets `conflict` until the renamed table's `iceberg.appends` is off. The table itself may take its name back |
| Another table or none, after `recover --replace` | That gets `conflict` if the table takes appends, and names the way on: stop the sink, pass `--discard`, and set its offsets back |
| Later offsets, which the same round had just committed under the new name | Each name shows only the offsets that were committed under it |

**Dropped.** Another error in place of the 404: the topic keeps the old name, so the sink would fail for good. That is what a token gets which does not cover the new name, until it does.
Showing the old UUID on the new table: the sink would send both tables' files in one commit, and other Java writers would lose their guard against a changed table.
Telling the sink by a cookie: only one of its tasks commits, so the others would write for the new table, and their files would be dropped. Its loads carry no header of their own.
Holding only the name under which a sink last committed: that lost the first batch of a sink, which until then looks like any Java reader. It also freed the name between the two commits of a round that has files under both.

**Second reading.** An independent model reviewer finds that the argument holds. In Iceberg 1.12, `CachingCatalog` has no `tableExists` of its own, so Spark's check is a plain load. The sink skips its commit when that load finds no table.
The premise is that both run unchanged, with their default settings.

**Test.** In `SparkAppendTest`: `kafkaConnectAloneCommitsItsBacklogUnderATablesFormerName`, `aNameStaysWithKafkaConnectWhileItsTableTakesAppends`, `aTableThatKafkaConnectMayWriteIsReplacedOnlyByItsId`, `aNameStaysWithKafkaConnectBeforeItsFirstCommit`,
`kafkaConnectFindsUnderEachNameTheOffsetsThatItCommittedThere` and `theFormerNameOfATableThatTakesNoAppendsIsNoTable`.

**Cost.** Every table that takes Iceberg's appends holds its former names, whoever writes to it. So a swap takes one more `alter`, and a replacement needs `--discard`. A create of a former name reads the renamed table's log.

**What stays open.** Spark's `tableExists` is true for such a former name, although the catalog's own check says no. `norIsThatOfOneThatTakesThem` is expected to fail.
Spark answers false only if its load gets a 404. The sink's load is the same request, from the same library, and after a 404 the sink drops its batch.
