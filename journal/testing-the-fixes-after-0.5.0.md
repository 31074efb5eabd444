# Testing the fixes that followed 0.5.0

All testers are models that wrote none of the code. Each worked on real processes, on three or four shared cores, so their times say little.

## What they found

| Tested | Finds | Of those, caused by a fix |
| --- | --- | --- |
| 0.5.0: the core, with a check of clients' records | 4 | |
| 0.5.0: clients and connectors | 7 | |
| 0.5.0: the operator's tools | 6 | |
| Tokens, memory and required files | 6 | 5 |
| The log | 2 | 1 |
| Python, the commands on rows, and imports | 7 | 6 |
| Spark | 7 | 3 |
| Iceberg and manifests | 4 | 2 |
| Backups, S3 and erasure | 4 | 4 |

The README lists those that are open. Nobody has yet tested [failover by majority](failover-by-majority.md), or the second fixes that these finds led to.

## What the fixes cost together

The main job ran on a machine of its own, three times for each build in turn, with `--profile distant --files 6M --columns 12 --warm-up 30s --duration 45s --fault kill:sequencer@60-70`. Every run had all 7,946 answers right.

| | f8134ace | 387a6848 |
| --- | --- | --- |
| Commits before the merge: p50; p99 | 96 to 98; 141 to 147 ms | 97 to 102; 147 to 149 ms |
| Commits' p99 after it, with the kill | 526 to 567 ms | 572 to 689 ms |
| The slowest small plan near the kill | 567 to 590 ms | 561 to 752 ms |
| The merge | 4.0 to 4.4 s | 4.1 to 5.3 s |

The slowest merge ran while the host withheld cores. The job's table takes entries alone, so a large merge of real files is not yet timed.

## Changed tests

Testers read the changes to existing tests, and found these weaker. All others were as strict.

| Test | What it lost |
| --- | --- |
| The simulation's `DurableLog` | Its excuse for a tenure that is losing a record lasts for that tenure's life, also if no record is lost |
| `TakeoverCostTest` | Three round trips became five, and seven for eight tables. That is [the fix's cost](proving-by-what-exists.md) |
| `TakeoverRacesTest` | A fence in a lost one's place may give any error that says "is damaged", and not only `corrupt` |
| `ReleasedTablesTest` | An old repeat may get `outcome_unknown` in place of its first answer |
| `StoredTablesTest`, and the deleted `ReplacedBucketFolderTest` | A table that says `requireFiles=false` is no longer refused format 1's vacuumed paths, or paths after a copy by hand |
| `MinioLockTest`; the test of a server that overwrites | One passes whenever the delete has expired. The other stubs the store's trial |
| `OverwriteRuleTest` | The case of a list of values to drop is gone, and should come back as a refusal |
| The model test | It excuses too many refusals after a column is added or widened |

## Leads

| Part | Lead | Evidence |
| --- | --- | --- |
| Spark | After `ADD JAR`, a first `insertInto` with the option `dynamic` is refused with the advice to leave the option out, which would replace the whole table | Seen |
| Spark | Connections of a Thrift server count as one program. A hand-made copy of some columns is unguarded. A setting `default.t` from before a `USE` may guard another catalog's `t` | Read |
| Spark | An upsert from a copy that was stored through pandas can undo the program's own `DELETE` | Seen |
| Log | On a directory, a commit can be confirmed on top of a damaged slot before the audit mends it. Its copy is then pruned, and a restart gives `corrupt` | Seen |
| Log | `verify`'s mending beside `erase` might put back a slot that was just erased. A command that may not write gets `busy` for good on a snapshot whose last slot has no milestone | Read |
| Log | A failing checkpoint leaves small runs behind at each try. After one failure for room, upkeep rests until both ballasts exist | Seen; read |
| Failover | Five coordinators on MinIO, split three to two on saturated cores, refused writes for 13.5 s in one run, and three more could not tell. On a directory they waited 1.3 to 2.1 s | Seen |
| Commits | While 0.5.0 still serves, a table that it creates ignores the others' `--require-files=false`. After a rename, a commit without the table's id looks for up to 1,000 paths in two folders | Seen |
| Commits | The Java client passes `not_found` on after a lost reply if the table has its name again. A result's later steps can get 404 amid a rename and back | Read |
| Catalog | A name that a damaged table had reserved for a rename can be created by nobody. On MinIO, `b__XLDIR__` is served but never listed | Read; seen |
| S3 | A repeated PUT amid the store's trial can make MinIO pass for heeding a delete's conditions | Read |
| Restore | Outside a versioned bucket, a restore brings back an entry whose file is gone | Read |
| Exports | An export exits with 0 if data files are missing. A killed one can leave a claim or a checkpoint that bars its repeat | Seen; read |
| Imports | Separating spares beside an erasure may put a deleted one back. A root `/lake` exempts files under `/x/lake/` from the check of names | Read |
| Iceberg | A killed Flink job's uncommitted file bars `erase`. PyIceberg is sent from each route to the other by a table with vectors and an added column. A checked append's conflict reaches Spark as an unknown outcome | Seen |
| Trino | Two tables whose names differ only in case fail `information_schema.columns` | Seen |
