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

## Every case

| If a file has | The export |
| --- | --- |
| a column of another type or letter case, an unmarked list, a false footer, or very old dates in Spark's legacy calendar | is refused |
| a decimal that was widened beyond the 32 or 64 bits in which the file stores it | is refused |
| a NaN that its footer's bounds leave out, as pyarrow's do | is refused |
| a dropped field; a null partition value; a path from which Polars would take a wrong partition value; a deletion vector under a path that URLs escape | turns column mapping on. Spark, Delta Kernel and delta-rs's `QueryBuilder` then read it. Polars and the rest of delta-rs refuse |
| a deletion vector, or a space or colon in its path | asks writers for `domainMetadata`. delta-rs then refuses to write the table |
| a deletion vector; timestamps in milliseconds; a column stored under a name that another now has | asks readers for `variantShredding`. Delta 4.4's Spark and Kernel then read it. delta-rs, Polars and releases without that feature refuse |
| an `INT96` outside 1677 to 2262 | does the same in another folder, and is refused in the table's own |
| a `date` or `timestamp_ntz` partition value of 5 to 14 October 1582 | spells it so that Delta Kernel fails, since its calendar lacks those days |
| another widened decimal, or text stored as bytes | succeeds, but Polars needs `use_pyarrow=True`. So it does in a folder whose path URLs escape, as with a space |

Where several rows apply, a reader must pass them all. Statistics that could mislead a reader are left out. A `NOT NULL` column is exported as nullable unless every file's null count for it is 0.

delta-rs and Polars cannot follow absolute paths, so they need an export in the table's own folder, and fail on imported files without spares.
