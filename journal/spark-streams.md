# Spark's streaming source

No job could follow new rows. A source needs offsets that name the same files after any crash, on a table whose first snapshot has 60M files and whose
largest commit has 2M. Only the chosen options were built.

| Question | Chosen | Left out |
| --- | --- | --- |
| A place in the first snapshot | A version and a path. The driver sorts one split of 10,000 files at a time | An index into a sorted list, as in Delta: each restart would sort the table. A split's number: splits change with the runs |
| A place in a commit | A count of its adds, whose stored order never changes. `commits/{N}` got `skip` and `limit` | Reading the commit again for each batch: 2,000 passes over 2M actions |
| Where `latest` or the snapshot began | In every offset, since Spark stores no start for batch 0. An empty first batch records it | A file of our own in the checkpoint, as Kafka's source has |
| Which commits are appends | The history's counts, so the actions of a large merge are never fetched | The change feed alone |
| A replay under other options | It skips every change between its offsets, which can only have been cut if that was allowed | Judging them again, which could stop a stream for good |
| Another history under the same id | An offset has its version's time, which a restart compares | The table's location, which changes when a store is moved |
| A new column | Stops the stream, as in Delta | Going on: a copy of the table would lack those values for good |

**An add is not always an append.** `append --register` of a whole folder adds live paths again, and the history does not say so. Their rows would come twice.
Such a commit leaves fewer live files than its counts add up to, so the source compares `liveFiles` at both ends of a batch, bisects if they differ, and
looks up only that commit's paths. The same size and partition mean the same rows. Anything else is a change.

**What remains.** The log marks a restore only by its `operation`, which the caller may choose. One that removes nothing and has another name passes for an append, like
a plain commit that revives a path. A stream meets either only after it has skipped the delete, or began after it.
