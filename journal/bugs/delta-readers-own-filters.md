# Delta's readers tell the zeros apart, and Spark's filters miss ten days of 1582

A limit: these are the readers' own answers, and no export can mend them.

**Found by** the model test, `verification/model`.

**How it showed.** On an export, `x IN (-0.0, 7)` missed rows with 0.0 in delta-rs and in Delta on Spark, and delta-rs gave them for `x > -0.0`. Delta on Spark missed the rows of `day = DATE '1582-10-10'`.
Without a filter, both give every value exactly.

**Cause.** Each does the same without Ledgerline.

| Reader | Seen without an export | Right with |
| --- | --- | --- |
| delta-rs 1.5 | Its SQL puts -0.0 below 0.0 in every comparison, even over `VALUES` | |
| Spark, zeros | It misses them in a Parquet file of its own, as it skips row groups by the literal's bits | `spark.sql.parquet.filterPushdown=false` |
| Spark, 5 to 14 October 1582 | The same, for dates and times: the literal passes through `java.sql` on its way to Parquet | that, or `spark.sql.datetime.java8API.enabled=true` |

**Why no fix can exist.** An export copies no data, so it can only choose its log, or refuse.

1. delta-rs compares rows that it has read rightly. Only another value would change the result, and then a read without a filter would be wrong.
2. Spark skips by the data file's own footer, under settings of the session. A log could hide a column from that only by mapping it to another name than the file's, and Polars refuses all column mapping. D7 promises one log for both.
3. The export cannot know the later filters. Any file with a 0.0 is missed by a filter for -0.0, so it would have to refuse nearly every table with a floating column.

**Second reading.** An independent model reviewer finds that the argument holds, on the manual's promise that an export copies no data. The readers' faults were taken from the table above, not from their source.
Point 3 covers only the zeros. An export could tell the files with those ten days, but refusing them would also stop the reads without such a filter, which are right.

**Third reading.** Another independent model reviewer measured that delta-rs counts one row for `x = 0.0` over both zeros in a table that it wrote itself, and found no fix either. A wider type would change the column.
So the export prints Spark's two settings, for the tables whose types need them.

**Test.** `FilterAdviceTest`. `MisleadingFilesTest.sparkFindsADayOfOctober1582` is expected to fail. The model test holds delta-rs to its own order of the zeros, and does not put these filters to Delta on Spark.
