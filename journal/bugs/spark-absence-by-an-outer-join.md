# A Spark statement that finds absent rows by an outer join with a checkpoint reaches later appends

Open. Breaks B3.

**Found by** the author, by reading.

**How it showed.** A job checkpoints the table, and another appends. A `DELETE` of the keys of `t LEFT JOIN checkpoint … WHERE checkpoint.id IS NULL`
removes the appended row. A count of 0 is not recognised either.

**Cause.** [The guard](spark-upsert-missed-appended-rows.md) knows absence only as `BY SOURCE`, `NOT IN`, `NOT EXISTS`, an anti join or `EXCEPT`.

**Fix.** None yet. Use one of those forms, or read the table itself.

**Test.** `OneVersionTest.anOuterJoinWithAnOlderSourceDeletesNoAppendedRow`, a known bug.

**Tried and failed.** By reasoning only. To refuse every outer join with a checkpoint would stop ordinary upserts.
