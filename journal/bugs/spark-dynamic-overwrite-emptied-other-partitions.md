# `saveAsTable` emptied every other partition in a session that overwrites dynamically

Fixed.

**Found by** running jobs that were written for Delta Lake.

**How it showed.** With `spark.sql.sources.partitionOverwriteMode=dynamic`, a reload of one day left only that day.

**Cause.** Spark plans `saveAsTable` as `REPLACE TABLE`, and nothing looked at the setting.

**Fix.** [Dynamic overwrites](../spark-partial-overwrites.md), in every spelling.

**Test.** `DynamicOverwriteTest`, `PartialOverwriteTest`.

**Cost.** The driver holds the values of each written partition.
