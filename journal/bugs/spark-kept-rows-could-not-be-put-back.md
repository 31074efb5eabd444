# A Spark job could not put kept rows back if its append also looked at the table

Fixed. Caused by the fix of clients/07. Breaks E3.

**Found by** an independent test of the connector.

**How it showed.** A lone job checkpointed rows and deleted them. Their `INSERT` with an anti join against the table, or a `MERGE` that only
inserts, got `conflict` for that delete every time, and the table was left without the rows.

**Cause.** An append that scans its target stated the oldest version behind its rows, which was the checkpoint's.

**Fix.** Once its application has removed files since the checkpoint, it states the version of its own scan, as
[a bare append](spark-append-forgets-what-a-checkpoint-read.md) then states none.

**Test.** `OneVersionTest.deletedRowsCanBePutBackWithALookAtTheTable`.

**Cost.** What others changed between the checkpoint and that scan then causes no conflict.
