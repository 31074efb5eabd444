# Do the old bugs stay fixed in 0.5.0?

Written by a model, as an independent tester that wrote none of this release's code before these runs.

No script showed a lost commit or a wrong row. One regression was found and fixed. The last runs were on `9dcd9b0e`; the release has
[one later fix](bugs/older-term-hid-a-later-ones-end.md), of a loss that **none of these scripts found**. The machine was overloaded throughout, mostly with a load of 100 to 270 on 32 cores.

## The scripts

They are the 262 outside test scripts, and the 108 in [`verification/finds`](../verification/finds/README.md). Each shows one known bug on real processes.
A store that 0.4.0 has served stays in format 4. To get such stores, two runs used a build in which a new store is not marked as format 5.

| Commit | Stores | Scripts | Right | Not right |
| --- | --- | --- | --- | --- |
| `96b5e671` | format 5 | all 370 | 362 | the eight below |
| `96b5e671` | format 4 | 128 of the store, the log and the cluster | 124 | `cluster/02`, `record/06`, `core/62`, `core/71` |
| `8dd57881` | format 5 | 172 of the store, the log and the cluster | 171 | `core/62`, whose fix came later |
| `9dcd9b0e` | format 5 | 367, with the replacements, and three new ones | 369 | `cluster/02`, which needs format 4 |
| `9dcd9b0e` | format 4 | the first 88 of those of the store; it was stopped to free the machine | 88 | none |

One start without its variables ran nothing, and is not counted.

| Script | Showed | Why | Outcome |
| --- | --- | --- | --- |
| `core/71` | a repeat from format 2 got `bad_request` | 0.4.0 fails it too. Trying the same with `crc32c` and format 3 showed a **regression** | [Fixed](bugs/private-keys-spoiled-an-old-repeat.md) in `133cf230`, but for a narrow case |
| `core/62` | `internal` for a local disk's error | A known issue | [Fixed](bugs/unreadable-spill-is-called-a-defect.md) in `be05fb22` |
| `operator/12` of `finds` | vacuum left a killed writer's files | It moved the date and not the uptime. It failed on 0.4.0 and without its trigger too | It now moves both |
| `engines/12` | could not tell | `query` now refuses a `CHAR(n)` column that may be padded | It accepts that refusal. A new twin with `charPadding=removed` compares the rows |
| `cluster/04` | could not tell | Reads were served from the late slot's copy | It holds the copy back too |
| `cluster/02` | could not tell | Format 5 has no markers. And a sequencer that is merely slow now stays | It runs on format 4, and cuts the other coordinator off to force the takeover |
| `record/04`, `record/06` | failover took 6.1 and 5.5 s | Load, by the comparison below. `record/06` also held back a marker | It holds back a tenure's record or a fence |

The four replacements of `operator/12`, `engines/12`, `cluster/04` and `cluster/02` each still show their bug on 70efe6d1. Nobody else has reviewed them.

The two that judge by time were then run alternately with 0.4.0, at a load of 100 to 125. The limit is 3 s. `record/06` is close to it in both releases.

| | `133cf230` | 0.4.0 | `96b5e671` in format 4, once |
| --- | --- | --- | --- |
| `record/04`, cut off amid a slot | 1.3, 1.3 s | 1.8, 1.4 s | 2.4 s |
| `record/06`, a fault during the takeover | 2.9, 2.8 s | 3.0, **3.4** s | **4.9** s |

## Do the faults still hit?

The scripts that name a slot, a floor, a milestone or a record of the catalog were searched out. Those that lose or damage one were held against their output, or fail without their object.
All hit, but for the three above. One passes for a new reason: `admin/15` loses the last slot, which now comes back from its copy. So three new ones aim at format 5.

| Fault | Result |
| --- | --- |
| The last slot and its copy are each lost, damaged or kept; with the same disk or an empty one; killed at once or after 1.5 s. 24 cases | The commit is served, or the table is `corrupt`. It vanishes only if both are lost with the disk, before a milestone. A damaged slot is not mended from its sound copy |
| A slot, its copy or both land late, before or after the successor's fence. The old sequencer's earlier PUTs all land again, and one series of the tenure may lose its record. 18 cases | No commit lost, and no version given twice, also after a restart |
| The sequencer is cut off amid the PUT of a copy | Commits went on, after 6.7 s at a load of 154. It was run once, so its time proves nothing |

The first two were right on `96b5e671` and `9dcd9b0e`. The second's first draft reached no case, since it missed that a fence is sent to MinIO in parts.

## Stores and backups of the four earlier formats

[`earlier_releases.py`](../verification/finds/operator/earlier_releases.py) has f3ecdf3, 307fced9, 70efe6d1 and 3f34d537 write real stores. They have appends, merges, deletes, packing, restores, new columns,
keyed commits, epochs, an open merge, dropped and reused names, and on a directory an import. From format 3 they also have keys, vectors, tags, renames, widening and two backups.
The new release must give the same plans, actions, history and rows for every version: on opening, after writing, after `upgrade`, and after a kill with an empty disk.
It then verifies, backs up, and recovers each backup and, on a directory, a copy of the old store. From format 4, 0.4.0 must also serve and write the store again before the switch.

| Written by | Store | Answers compared | Before the last fixes | `9dcd9b0e` |
| --- | --- | --- | --- | --- |
| format 1 | directory | 711 | same | same |
| format 2 | directory | 711 | same | same |
| format 3 | directory | 793 | same | same |
| format 4 | directory | 1,045 | same | same |
| format 4 | MinIO | 928 | same | same |
| 1 and 3 in turn, each killed | MinIO | 1,548 | | same |
| 1, 2, 3 and 4 in turn, each killed | MinIO | 4,918 | same | |
| 1, 2, 3 and 4 in turn, each killed | directory | | | stopped before the switch, with no difference so far |

The earlier column is of `96b5e671`, and of `133cf230` for format 4 on MinIO. There the script did not state that it reads vectors, so for versions with vectors it compared two refusals of a plan; their rows were compared.
An added check stopped six runs for that, and the script was mended. Its very first run ended at a misspelled type.

## Users' files

Small samples were written again as people and spreadsheets save them, and read by `96b5e671`. None was misread, and none crashed a command.

| Command | Variants | Same result | Refused, with the cause | Changed as the input was |
| --- | --- | --- | --- | --- |
| `append`, CSV and JSON Lines | 129 | 88 | 22 | 19 |
| `merge`, the same | 129 | 88 | 22 | 19 |
| `append` that creates the table | 129 | 82 | 23 | 24 |
| `import`, a Delta log | 52 | 40 | 12 | 0 |

Two ordinary forms are refused on purpose: a column that the table lacks, and rows of separators alone. In a new table, JSON numbers in quotes stay text.

## The model test

| Commit | Seeds | Right | Rightly refused | Reported as wrong |
| --- | --- | --- | --- | --- |
| `133cf230`, 14 minutes | 91000, 91001 | 3,050 | 49 | 14 |
| `9dcd9b0e`, 30 minutes | 92000 to 92004 | 7,633 | 165 | 2 |

All 16 were errors that the test did not expect, and none was a wrong row. It now accepts the first two kinds. Accepting Trino's [was taken back](loosened-tests.md#the-last-changes-before-050).

- Twelve: Polars fails on an export of a `byte` column to which PyIceberg has appended. The export warns of that, and its remedy works.
- Two: the catalog [refuses](bugs/pyiceberg-matched-absent-columns.md) PyIceberg a negated test of a column that a file lacks.
- Two: Trino's Iceberg connector fails on `IN` with a text partition column that has a null partition. Iceberg's `Evaluator` throws, and does so on a table of Trino's own too.

## Not checked

- Only 22 scripts ran on the release's last fix: the areas `commits` and `log`, and the three that judge by time. Of those, 21 were right. `record/06` ran in its first form, and could not tell, since it no longer finds the successor's fence.
- The scripts ran without their controls, and once on each commit, though a few show their bug by chance. For faults on the local disk and the network, no hit was checked beyond the scripts' own assertions.
- No variants were made of Parquet files or of Iceberg's metadata. The stores of earlier formats were small, and had not been vacuumed or cleaned up.
- S3 was MinIO.
