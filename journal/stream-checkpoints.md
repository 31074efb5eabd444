# A stream's checkpoint that is set back

## The problem

The table kept each query's last epoch, and skipped any at or below it. After its checkpoint was put back from a backup, Spark gave those numbers
to other rows: of the ids 1 to 6, the table got 1, 2, 3 and 6, and the stream ended normally (reports/01).

Spark writes a batch's offsets before it runs it, and notes its end before it starts the next. So it only ever repeats its last batch, and an
earlier number is always wrong. The hard case is a set-back by one batch, which has the same number as a true replay.

## Options

Only the last was built.

| To tell a replay from new rows | Why not, or why |
| --- | --- |
| Compare row counts or a digest of the rows | Counts agree by chance. A true replay may give other rows, as with `rand()` or a join with a table that has changed |
| Take a batch for a replay if its offsets were there at the start | The first start fails and leaves its offsets behind, so an automatic restart loses the rows |
| Keep a mark of our own in the checkpoint | Needs no change to the log, but writes into Spark's folder, and two running copies of a checkpoint could both pass |
| Keep the offsets with the epoch | A file source's offset only counts batches, so it is equal after the set-back |
| Keep a fingerprint of the offsets and of the time at which Spark cut the batch | Chosen. Both are in the checkpoint's record of the batch, which a replay reads again and a set-back writes anew |

The time is only compared for equality, so no clock needs to be right. The sequencer compares, in the step that decides the commit. Any writer can send
`fingerprint`; without it epochs mean what they did.

A batch without rows takes no version. If the table has its number, it is sent all the same, or a few empty batches could carry a query past the table's epoch, and
rows would be doubled.

The stream fails instead of going on, since its new batch usually holds rows that the table has as well as rows that it lacks. A restore sets the epochs back with their
fingerprints, after which the same checkpoint goes on and every row arrives once.

An epoch that an earlier release committed has no fingerprint, which [has its own rule](bugs/spark-set-back-across-an-upgrade.md).

**Tests** `StreamSetBackTest`, which failed before the connector sent fingerprints; `ConnectorTest` for the true replay; `RoutesTest`.
