# The first comparison with the peers

`peers/compare`, one run each, on four pinned EPYC cores of a busy machine (load average 40 to 90 on 32 cores), with a warm page cache. All answers were right.
The lead is Ledgerline's over the best peer; below 1, Ledgerline lost. `docs/benchmarks.md` says where a peer does less or more work.

## 5M files, 40 columns (`606d619`)

| measure | Ledgerline | Delta Kernel | Iceberg | DuckDB | lead |
| --- | ---: | ---: | ---: | ---: | ---: |
| 100 commits of 5,000 files, s | 7.40 | 15.1 | 21.0 | | 2.04x |
| checkpoint after them, s | 0.026 | 97.4 | 52.5 | | 2,056x |
| full checkpoint, s | 6.50 | 97.4 | 52.5 | | 8.08x |
| peak RSS in checkpoint, MiB | 835 | 1,028 | 969 | | 1.16x |
| one hour, opening the table, ms | 396 | 32,532 | 1,621 | 64.8 | 0.164x |
| one hour, warm, ms | 6.84 | 30,559 | 425 | 2.73 | 0.400x |
| one shipment_id, first use of the column, ms | 29.1 | 78,245 | 7,936 | 22.4 | 0.771x |
| one shipment_id, warm, ms | 0.684 | 75,765 | 7,754 | 5.87 | 8.58x |
| all files, s | 0.095 | 5.66 | 4.76 | 0.058 | 0.614x |
| commits of 10 files, commits/s | 1,665 | 112 | 27.7 | | 14.9x |
| peak RSS in commits, MiB | 874 | 658 | 683 | | 0.754x |
| merge, plan to acknowledgement, s | 8.60 | 22.7 | 57.7 | | 2.64x |
| peak RSS in merge, MiB | 706 | 662 | 23,051 | | 0.938x |

The merge replaces 1M files. Ledgerline's workers shared the coordinator's four cores here, unlike in the main job.

## 60M files, 5 columns, plans only (`472ab23`)

| measure | Ledgerline | DuckDB | lead |
| --- | ---: | ---: | ---: |
| one hour, opening the table, ms | 584 | 141 | 0.241x |
| one hour, warm, ms | 32.6 | 20.6 | 0.631x |
| one shipment_id, first use of the column, ms | 234 | 280 | 1.20x |
| one shipment_id, warm, ms | 1.76 | 61.6 | 34.9x |
| all files, s | 1.08 | 0.657 | 0.609x |

On the 40-column table, `bench plans` gave much the same for Ledgerline: 613, 33.5, 182 and 1.82 ms, and 0.99 s (`4c4457e`).

## Delta on Spark, 1M files (`dd037c3`)

Alone, on other cores, in 5 to 12 GiB: checkpoint 74 s, one hour 1.8 s warm, one `shipment_id` 0.94 s warm, all files 3.6 s, 10 commits a second, a merge of 200,000 files 37 s.

## Choices that favour the peers

- **DuckDB returns sums, not rows.** Fetching 60M paths through a client library is most of its time; earlier measurements through Arrow took 4.9 s for all files.
  Here it decodes and hashes each path on its own four threads, as Ledgerline does, and takes 0.66 s. That is the like-for-like figure, and Ledgerline loses to it.
- **DuckDB's missing bounds are stored as the widest range**, so its filters have no `OR … IS NULL`.
- **Kernel and Iceberg commit with one writer or four, whichever is faster**, and never sync. Ledgerline has 300 writers, syncs, and checkpoints as it goes.

One choice does not: Kernel plans from the checkpoint that it wrote itself. Earlier measurements on a checkpoint that also had typed statistics and partition values gave 11 s for the hour, against 31 s here.
It is far from the best peer on that row either way.

## The second comparison

`e4268799`, one run each, on four cores each of a quiet machine of 32, where up to five contestants ran at once. Answers were checked as before. Delta Kernel reached its limit of 680 s before its merge had ended.

| 5M files, 40 columns | Ledgerline | Delta Kernel | Iceberg | DuckDB |
| --- | ---: | ---: | ---: | ---: |
| 100 commits of 5,000 files, s | 13.4 | 11.3 | 30.0 | |
| checkpoint after them; full, s | 0.044; 12.1 | 123 | 74.2 | |
| one hour, opening the table, ms | 764 | 44,448 | 2,564 | 66 |
| one hour, warm, ms | 7.3 | 39,106 | 672 | 4.0 |
| one shipment_id: first; warm, ms | 23; 2.1 | 99,092; 96,479 | 12,919; 12,871 | 35; 7.9 |
| all files, s | 0.112 | 7.2 | 6.8 | 0.086 |
| commits of 10 files a second | 2,063 | 85 | 25 | |
| merge, s; its peak RSS, MiB | 9.5; 723 | | 83.9; 22,638 | |

| 60M files, 5 columns | Ledgerline | DuckDB | lead |
| --- | ---: | ---: | ---: |
| one hour, opening the table, ms | 798 | 247 | 0.31x |
| one hour: warm; handed to one caller, ms | 31.4; 16.5 | 26.9; 31.8 | 0.86x; 1.9x |
| one shipment_id: first; warm, ms | 89; 4.1 | 1,043; 73 | 12x; 18x |
| all files; handed to one caller, s | 1.26; 2.67 | 0.95; 1.22 | 0.75x; 0.46x |

Nearly all were slower than in the first comparison, the peers too. But the 100 large commits took Ledgerline almost twice as long as then, and Kernel less, so **it now loses that row**. The cause was not looked for.
The worst ratios are unchanged in kind: opening a table in a cold JVM, and listing everything. The one change for them, that plain Arrow no longer copies each path, is in these figures and was not timed alone.

## Served plans

The main job's small plans from twelve clients, with skewed keys and five columns, after 30 s of warm-up. Each rate is of 8 s. One run each.

| plans a second | PostgreSQL 18, 6M | Ledgerline, 6M | Ledgerline, 60M | Iceberg, 1M |
| --- | ---: | ---: | ---: | ---: |
| one shipment_id | 16,422 | 3,698 | 4,549 | 1.16 |
| a range or prefix | 2,056 | 1,991 | 2,977 | 1.14 |
| minutes | 5,432 | 2,386 | 1,714 | 1.44 |
| a day and a column | 9,998 | 3,620 | 3,897 | 5.36 |
| all four | 4,792 | 3,169 | 2,811 | 1.76 |
| …beside 50 commits a second | 3,682 | 2,540 | 2,203 | |
| worst p99 at 50 plans and 50 commits a second, ms | 12.2 | 22.1 | 11.0 | |

The two at 6M ran five minutes apart on the same reserved cores of an overloaded, slower machine, so their ratio is rough. The others ran on the quiet one.

**The target of five times PostgreSQL rested on a less tuned PostgreSQL.** Its earlier 432 to 532 came from indexes that did not cover the plan. With one that covers each kind it won at 6M, most clearly where replies are short:
it searches one tree, where Ledgerline searches one for each run, proves its state and speaks HTTP. Replies grow with the table, which should favour Ledgerline, but that is a guess.
**At 60M PostgreSQL has no figure**: building its seven indexes at once filled the disk after eight minutes. The next attempt should build them two at a time, or give the sorts a disk of their own.

Iceberg's handler reads every manifest that the partition does not rule out. It cannot carry the main job's 50 plans a second even at 1M files, so no larger table was tried. A partition by hour would help its plans of minutes.
