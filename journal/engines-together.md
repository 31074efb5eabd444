# The engines together

## The problem

Each interface had tests of its own. None showed that all readers agree on a table which all writers fill while they are killed,
and the rate of Iceberg's writers had been measured only on busy cores.

## The kill test

`verification/ingest-test/run` widens CI's `IngestTest`, so there is one rig. It takes nine minutes, which is too long for CI.
Kafka Connect, both Flink sinks, 15 PyIceberg writers and 15 with the Python package each sent 3,300 events of 16 column types to MinIO.
A worker packed the table, and a Spark stream copied it. Five rounds each killed all of those that still ran, and the sequencer.

Trino, Spark, the stream's copy, Polars and `query` each gave the 108,900 events once, with every value. The table had 10,313 versions.
That is one whole run, with seed 1. An earlier one failed in the rig: Trino turns standard output into log lines.

## Odd tables in Trino

Over 650 queries by hand compared tables with the same rows as `VALUES`: extreme values of eleven types as plain, partition and key columns,
odd names, 900 columns, no rows, and swapped, dropped and widened columns. Six differed, all with `IN` on a NaN or a negative zero.
Trino's Iceberg connector gave the same six answers as ours, so those are [Trino's own](bugs/trino-tells-the-zeros-of-a-real-apart.md).

## Iceberg's writers

`AppendRate`: 300 Java writers offer 500 commits a second, of ten files each. The server has four cores to itself, the writers ten, and
all files are in memory. One run each, one after the other; the second half counts.

| Catalog | Table | Seconds | Commits a second | p50; p99 in ms | Gave up |
| --- | --- | --- | --- | --- | --- |
| One coordinator, peak RSS 916 MiB | 60M files, 3 columns | 80 | 500.0 | 41; 98 | 0 of 40,000 |
| Iceberg's JDBC catalog on PostgreSQL | empty | 30 | 13.6 | 15,100; 20,600 | 3,598 of 4,130 |

Nothing was changed for this, so the earlier misses came from shared cores. A commit took 6.6 ms of processor time, compilation included, which leaves
little to spare. Another run of PostgreSQL gave 18.5.

## One shipment, and scattered corrections

`verification/peers/compare rows`: 100,000 files on the distant store, one coordinator, all in one run on busy cores. Each engine's first query is left out.

| | Query, s | Its GETs | Merge of 500, s | Its GETs |
| --- | --- | --- | --- | --- |
| Ledgerline | 0.57 to 0.67 | 69 | 6.9 | 822 |
| Delta on Spark | 57 to 60 | 72,480 | 236 | 301,500 |
| delta-rs 1.5 | 35 to 36 | 42,941 | 754 | 298,623 |
| Delta on Spark, clustered in 511 s | 1.1 | 90 | 27 | 280 |
| delta-rs 1.5, clustered | 6.9 to 7.7 | 45 | 45 | 114 |

A shipment is in 30 files. Ledgerline's GETs include those of its coordinator and worker. conda-forge's delta-rs 1.5 is a debug build, which flatters us.

## A hang in Iceberg's client

Timing every interface beside Delta and Iceberg got no further than its first step: `count(*)` from Spark with Iceberg 1.12.0, through the catalog, never ended.
The table's 1,000 files lack field ids and their partition column, so each is served with the empty delete file. I first blamed Trino, whose log had the last line.

A thread dump showed Iceberg's plan workers waiting to put into a queue, and a scan waiting for them. That queue holds 1,000 tasks, and `ScanTaskIterable.close()` does nothing in that release.
So the likely cause is that Spark gives up counting from metadata at the first delete file, and the abandoned plan keeps the shared workers for good.
Setting `spark.sql.iceberg.aggregate-push-down.enabled=false` should avoid it, but was not tried. The timings remain to be taken.
