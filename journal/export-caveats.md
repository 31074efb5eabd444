# Keeping a Delta reader from an export that it would misread

An export copies no data, so its log is all that it can change. `Caveats` and `ReadableTypes` hold what each reader was seen to handle
(delta-rs 1.5, Polars 1.44, Delta 4.4). For anything else the export takes the mildest step that leaves no wrong row.

| Step | Shuts out |
| --- | --- |
| A notice | nobody: Polars fails by itself |
| The writer feature `domainMetadata` | delta-rs's writes |
| Column mapping | Polars, and delta-rs except its `QueryBuilder` |
| The reader feature `variantShredding` | Polars, all of delta-rs, and releases of Delta that lack it |
| A refusal | everybody |

Other ways to shut out `QueryBuilder` failed. It reads through `v2Checkpoint`, `vacuumProtocolCheck`, `typeWidening` and `variantType`.
Mapping by id stops it, but by a panic, and needs field ids in every file. A refusal would keep Spark from a table that it reads rightly.
It follows absolute paths, so the step is taken in every folder.

A feature bars delta-rs only until delta-rs learns it. `ChangedTablesExportTest` fails when the tested release does.
