# Upserts in Spark's `foreachBatch` were refused after any append

Fixed. Caused by [a wider guard](spark-absence-by-an-outer-join.md), and never released. Breaks E3. Nothing was lost.

**Found by** an independent test of that fix.

**How it showed.** A stream was joined with its target, and upserted each batch. Another writer appended an unrelated key. The stream ended with
`conflict` if the source kept the latest row of each key, or had an outer join with the batch or with any checkpoint.

**Cause.** Every filter on the totals of a union, and every outer join, counted as absence. Every checkpoint was taken to hold what the batch had read.

**Fix.** A union does not count, and an outer join counts only if its unmatched rows are asked for. A checkpoint that was made before the table
was first scanned does not count as part of the batch.

**Test.** `BatchUpsertsTest`.

**Cost.** A union whose keys are counted is not guarded.

**Tried and failed.** Exempting every checkpoint that is older than the batch's version also exempted an earlier batch. The independent test then saw a
`DELETE … NOT IN` over that batch take an appended row: `BatchUpsertsTest.soDoesOneOfWhatTheBatchBeforeLacks`. An append between the two batches is still
taken, like [other untraced rows](spark-stale-rows-that-pass-for-new.md).

**Since then.** The guard and some of these tests were replaced by [the transaction rule](../spark-transactions.md).
