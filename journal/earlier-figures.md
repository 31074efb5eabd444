# Earlier figures

What the performance and sizing pages reported up to `a198f88b`. Each figure names its commit. [Performance](../docs/performance.md) has the present ones.

## Performance

[Benchmarks](../verification/bench/README.md) describes the table, the load and each command. [Sizing](../docs/sizing.md) has the figures for S3 and
for several coordinators. The main job's figures here predate stored indexes; [the newer ones](stored-indexes-at-size.md) cover only a directory.

### Method

One coordinator with `--memory 1GiB`, pinned to four cores of a 32-core AMD EPYC virtual machine; JDK 17; a directory
store on ext4. Unless a row says otherwise, the table has 60M live files, 21M removal records and 40 columns, lies in the
page cache, and the coordinator starts with an empty local directory. Waits count from when a request was due. Every
answer that arrived was checked, and was right.

Other work ran on the other cores and the same disk. A figure is from one run unless several are given. They are of
commit `a388134` unless another is named. **Bold** misses its target.

### The main job

`./ledgerline bench job` runs 300 writers, 50 small plans a second, large plans, auditors and a merge of 2M files.

These are three runs of `786ee8ca` on the dated layout, with `--warm-up 60s --duration 100s` and nothing else on the machine. The host was shared:
the worst figure of each time is from a run in which the machine waited 41 s for its processors, against under 1 s in the others.

| | median (range) | target |
| --- | --- | --- |
| small plans, worst class, p50, ms | 15.6 (14.3 to 17.7) | |
| …p99, ms | **72** (68 to 285) | 20 |
| commit, p50, ms | **6.5** (5.4 to 6.9) | 5 |
| …p99, ms | **48** (30 to 128) | 20 |
| older version, slowest of 93, ms | **90** (88 to 231) | 50 |
| a day as JSON, files a second | **3.2M** (1.9M to 3.6M) | 5M |
| merge, s | **6.9** (6.1 to 12.0) | 5 |
| …its plan and commit, s | 0.9 (0.7 to 1.5) | 2 |
| peak RSS, MiB | 883 (881 to 884) | 1,024 |

[The journal](cost-of-the-checks.md) has each run, beside release 0.3.

The layouts were compared on earlier commits, for five minutes after 60 s of warm-up, in which the merge weighs a third as much.
Each layout has another seed. Times are in milliseconds.

| run | small plans, worst class, p99 | older version, p99 | commit, p99 | last hour, first file, p99 | a day as JSON, files a second | merge, s | …its plan and commit, s | peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target at the time | 100 | 500 | 50 | 100 | 3M | 10 | 3 | 1,024 |
| *`96e8119`, on a busy machine*¹ | | | | | | | | |
| dated | 52 | 76 | 24 | 33 | 5.7M | 6.2 | 2.5 | 873 |
| flat | 85 | 94 | 38 | 53 | 4.6M | 9.2 | **4.2** | 882 |
| hashed | 81 | 80 | **53** | 72 | 4.3M | 9.0 | **3.6** | 885 |
| *`a388134`, on a quieter one* | | | | | | | | |
| dated | 50 | 49 | 31 | 31 | 4.5M | 6.2 | 2.1 | 874 |
| flat | 56 | 50 | 26 | 25 | 5.6M | 6.7 | 2.2 | 889 |
| hashed | 32 | 45 | 21 | 20 | 5.9M | 4.9 | 2.0 | 890 |
| dated, cold² | 39, 36 | 55, 24 | **101**, 16 | 26, 34 | 6.5M | 4.0, 4.3 | 1.4, 1.5 | 858, 876 |
| flat, cold | 45 | 54 | 26 | 47 | 5.7M | 5.1 | 2.0 | 887 |
| hashed, cold | 55 | 41 | 20 | 42 | 5.6M | 4.7 | 1.9 | 875 |

1. A fixed loop took twice its best time during most of these runs. The hashed one is of `d09c55f` with that commit's change.
2. Cold runs start with the table dropped from the page cache, and measure for 60 s. The second dated one is of `476dd16`.

![The slowest small plan and commit in each second of the first three runs](latency.png)

**The first half minute is the weak spot.** With an empty local directory, plans on a column wait for its index: up to 38 s
on the busy machine, and 22 s on the quieter one. Indexes survive a restart, so this follows only a new or wiped disk.

The targets need a machine that is not overcommitted. Three short runs while it ran out of memory, or others read its disk
heavily, had a p99 of 127 ms, 2.2 s and 17.6 s for small plans ([journal](write-speed.md)). With cores at about 60% of their speed,
`d28654a` had 172 to 849 ms in runs of 45 to 60 s around the merge, and `66d9283` 210 ms in one ([journal](dead-rows.md#the-main-job-afterwards)).

#### More load

The dated job for 60 s with more commits and small plans (`476dd16`):

| a second, of each | small plans, p99 | commit, p99 | cores busy |
| --- | --- | --- | --- |
| 100 | 49 ms | 23 ms | 2.3 |
| 150 | **1.8 s** | 38 ms | 3.2 |
| 200 | **63 s**; 433 requests gave up | **53 ms** | 3.8 |

So one coordinator meets the targets at twice the load, but not at three times. With nothing else to do, it answers 382 small plans a second.

#### In 256 MiB

The dated job for 60 s (`476dd16`) completes every request, in 231 MiB. Small plans have a p99 of 157 ms and commits 56 ms,
the merge takes 10.5 s, and the first plans wait 46 s for their indexes.

**That leaves no processor time to spare.** On the busy machine, the dated job's p99 ranged from 0.1 to 62 s, in `66d9283` as in later commits. In the slowest of those runs, and in all with
hashed paths, plans gave up after a minute: up to 16% of all requests. RSS stayed under 240 MiB ([journal](large-filters.md#against-66d9283)).

#### Other data

The job for 60 s on tables that the code was not written around (`a287327`). The store was in memory, so commits paid nothing
for syncing, and the tables were cut to 26 GB. Times are p99 in milliseconds. [The journal](untuned-data.md) has the earlier, worse runs.

| table | files × columns | small plans | older version | commit | first file | merge | RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| two partition columns, the date second | 60M × 28 | 48 | 44 | 16 | 45 | 6.8 s | 875 |
| another schema | 60M × 28 | 39 | 63 | 12 | 40 | 6.5 s | 871 |
| paths of 241 bytes | 60M × 12 | 54 | 32 | 11 | 39 | 6.2 s | 868 |
| wide; the merge has 200,000 files | 6M × 400 | 32 | 34 | 18 | 22 | 5.1 s | 851 |
| narrow | 120M × 5 | 68 | 72 | 14 | 63 | 4.4 s | 879 |
| built through commits | 25M × 5 | 26 | 70 | 9 | 30 | 2.6 s | 859 |
| the same, with `--spill-cap 4GiB` for 3.4 GiB of indexes | 45M × 5 | **1,903** | **1,250** | 18 | 29 | 4.6 s | 881 |

With the long paths, the last hour arrives at **2.4M** files a second.

### The parts

| measure | `bench …` | target | measured |
| --- | --- | --- | --- |
| checkpoint after 100 commits of 5,000 files | `checkpoint` | 1 s | 0.020 s, after 5.6 s of commits |
| full checkpoint, 81M entries | `checkpoint --full` | 60 s | 119 s with its indexes, in [one run](a-merges-results.md): missed |
| merge alone, on a coordinator just started | `merge` | 10 s | 5.6 s; 761 MiB, 125 MiB of local disk |
| …with results uploaded as JSON | `merge --upload` | 10 s | **18.6 s** |
| commits a second | `commits --warm-up 45s --duration 20s` | 2,000 | flat **1,819**; hashed **1,808**; dated **1,548** to 2,030 (`e902e9d`) |
| a day as JSON, files a second | `large-plans` | 3M | 6.6M just after the start, 7.0M at rest |
| a day as Arrow | `large-plans` | 10M | **9.3M** just after the start, 11.9M at rest |
| process start to first plan | `start-up` | 3 s | 1.4 s |
| 180M removal records against none (5 columns, store in memory, `d33abb6`) | `removals` | within 10% | plans and start-up within 7%; the checkpoint **24 ms against 17** |

[The journal](every-route.md) has the time of each route and command on a small and a large table.

### Beside other systems

`verification/peers/compare`, each in turn on the same four cores and files, with the stores in memory. That favours Ledgerline's commits,
since it alone would sync. [Benchmarks](../verification/bench/README.md#beside-other-systems) says who does less work.

| measure | Ledgerline | best peer | lead | target |
| --- | --- | --- | --- | --- |
| *5M files, 40 columns* | | | | |
| checkpoint after 100 commits of 5,000 | 0.017 s | Iceberg 50.4 s | 3,034× | 50× |
| full checkpoint | 5.05 s | Iceberg 50.4 s | **9.99×** | 10× |
| commits a second | 2,370 | Delta Kernel 118 | 20× | |
| merge of 1M + 1M, workers on the same cores | 7.5 s | Delta Kernel 17.2 s | **2.3×** | 5× |
| *60M files, 5 columns, in process, `d33abb6`* | | | | |
| one `shipment_id`, warm | 2.0 ms | DuckDB 78 ms | 40× | 10× |
| one `shipment_id`, first use of the column | 290 ms | DuckDB 345 ms | **1.2×** | 2× |
| one hour, warm | 15 ms | DuckDB 28 ms | **1.9×** | 2× |
| all files | 0.98 s | DuckDB 0.66 s | **0.7×** | 2× |
| all files, handed to one caller | 1.47 s | DuckDB 1.96 s | **1.3×** | 2× |

Two more runs of the last four rows were worse: 0.8 to 0.9×, 1.3 to 1.5×, 0.75× and 0.7× ([journal](reading-plans.md)).
DuckDB holds three columns of bounds here, with no log or versions. At 5M files it is also ahead on the hour and on first use, while
Iceberg and Delta Kernel take at least 50 times as long as Ledgerline once the table is open.

### Table size

To reach 600M files on one machine, these tables have **three columns**, no removal records and a store in memory (38 GB). Two benchmarks ran
at a time, on eight cores each. The figures are of `d09c55f`; commits and checkpoints at 600M also have the [look-up](large-filters.md) of `96e8119`.
[Benchmarks](../verification/bench/README.md#table-size) has the commands.

| | dated 6M | 60M | 600M | hashed 6M | 60M | 600M |
| --- | --- | --- | --- | --- | --- | --- |
| process start to first plan, s | 1.3 | 2.2 | 2.2 | 1.6 | 1.7 | 2.7 |
| 500 commits a second from 3,000 writers: p50, ms | 2.0 | 1.9 | 2.0 | 1.4 | 2.5 | 3.9 |
| …p99, ms | 12 | 16 | 19 | 13 | 16 | 42 |
| …peak RSS, MiB | 689 | 821 | 874 | 676 | 846 | 869 |
| most commits a second | 4,523 | 4,633 | 2,726 | 4,512 | 3,092 | **1,153** |
| 100 commits of 5,000 files, s | 2.2 | 2.8 | 2.5 | 2.3 | 3.4 | 8.9 |
| the checkpoint after them, ms | 33 | 16 | 9 | 11 | 18 | 22 |
| one `shipment_id`, in process, warm, ms | 0.8 | 3.4 | 15 | 0.7 | 2.1 | 19 |
| one hour, likewise, ms | 5.9 | 18 | 105 | 9.3 | 33 | 244 |
| all files, in process, s | 0.10 | 0.89 | 8.4 | 0.08 | 0.77 | 8.1 |

![Time and memory for 6M, 60M and 600M files](growth.png)

Memory levels off as the cache fills. Each plan's answer grows a hundredfold from 6M to 600M, and its time by about that or less.

**Commits do cost more in a larger table**: a hundred times the files take 1.7 times the processor time with dated paths, and four times with hashed ones.
A random path must be tried in every run's filter. Those take 1 GB at 600M files, so they are read from the page cache, which must have room for them.

With two small plans a second and a merge of 2M files beside those 3,000 writers, the dated 600M table had a p99 of 31 ms for commits and **159 ms** for plans, after 150 s of
warm-up. The merge took 5.9 s, in 908 MiB and 12 GiB of local disk. The first plans waited 31 s for their indexes.

With 40 columns and dated paths (`476dd16` and a job of 60 s for the two smaller tables):

![Time and memory for 1M, 6M and 60M files](size.png)

### Soak

`bench soak --layout flat --seed 5` (`86ee99b`): an hour and 540,000 commits on 1M files, with 15 minutes of retention and the
store in memory. No request waited longer than 130 ms.

| until, s | commit p99, ms | small plans p99, ms | older version p99, ms | RSS, MiB | runs | store, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 660 | 4.0 | 11 | 36 | 847 | 115 | 2,093 |
| 1,260 | 7.5 | 14 | 39 | 858 | 112 | 3,080 |
| 1,860 | 7.1 | 12 | 41 | 855 | 114 | 3,128 |
| 2,460 | 6.2 | 11 | 38 | 856 | 118 | 3,218 |
| 3,060 | 6.8 | 13 | 39 | 864 | 115 | 3,350 |
| 3,660 | 6.0 | 11 | 36 | 857 | 113 | 3,392 |

Once retention has set in, the store grows by about 90 bytes for each file removed; removal records are never vacuumed here. For each
byte of compacted metadata committed, 5.8 were written. A second hour, with the dated layout (`bda473d`), was as level but for two stalls of
7 s, each when the machine ran out of memory.

### Rows and Delta tables

10M rows in 100,000 Parquet files. Each file holds 100 shipments, and each shipment is in 30 files. All are single runs on a busy machine.

`bench rows --files 100k` on seven cores, beside DuckDB on the same folder:

| step | Ledgerline, s | DuckDB, s |
| --- | --- | --- |
| register every file | 15.1 | 7.8 |
| append 1M rows of CSV | 3.1 | 0.9 |
| query one shipment | 0.34 | 9.9 |
| query all rows | 12.6 | 10.8 |
| merge 1,100 rows | 1.6 | 12.8 |
| delete, by columns that prune nothing | 23.0 | 16.0 |
| optimize | 40.8 | 16.1 |
| vacuum | 1.3 | |

`verification/peers/compare rows` on the distant store, once without `--clustered` and once with it:

| | query one shipment, s | its GETs | merge 500 corrections, s | its GETs |
| --- | --- | --- | --- | --- |
| Ledgerline, in both runs | 0.5 to 0.7 | 52 | 5.0 to 5.5 | 675 |
| Delta on Spark | 60 to 63 | 72,480 | 247 | 301,500 |
| delta-rs 1.5 | 34 to 40 | 42,900 | over 600 | |
| Delta on Spark, each day clustered | 1.2 to 1.8 | 94 | 31 | 280 |
| delta-rs, each day clustered | 6.3 to 6.4 | 43 | 56 | 112 |

Each engine's first query is left out. In the first run, Ledgerline fetched small files by hedged reads. The machine was far busier in the second run, which favours Ledgerline: clustered peers mostly compute.

A Delta table of 5M files imports in 98 s and 850 MiB, and is exported in 31 s (`f883c3f`). Delta Kernel lists its paths,
without statistics, in 13 to 18 s.

## Sizing

What a table asks of the store and of its coordinators. Each coordinator had 4 cores and `--memory 1GiB`. Figures without a range are from single runs
on virtual machines, whose network was tunnelled and whose speeds differ by up to a factor of two. Commits had 10 files. Every answer that was checked was right, and **bold** misses its target.
**Amazon's own service has not been tried.**

### The main job on an object store

The [main job](../verification/bench/README.md#the-main-job) on 60M files with 40 columns and dated paths, three times (`38a2786c`):

```sh
./ledgerline bench job --profile distant --files 60M --keep /dev/shm/t --scratch /dev/shm --warm-up 60s --duration 100s
```

Three coordinators, MinIO, the relay and the load shared one 32-core AMD EPYC virtual machine that ran nothing else. The store and the local directories were in memory, and the latter began empty.

| distant store | range | target |
| --- | --- | --- |
| the store's own GET and PUT, p50 | 26 to 29, 50 to 53 ms | |
| small plans, worst class: p50 | 41 to 42 ms | |
| …p99 | **86 to 204 ms** | 80 |
| commits: p50 | **259 to 263 ms** | 85 |
| …p99 | **505 to 521 ms** | 200 |
| older versions, slowest of 93 | 134 to **319 ms** | 250 |
| merge of 2M files | 7.9 to **11.1 s** | 10 |
| …its plan and commit | **2.3 to 3.2 s** | 2 |
| peak RSS | 899 to 906 MiB | 1,024 |
| longest small plan in the warm-up, while indexes are built | 46 to 49 s | |

The coordinators sent about 640 GETs a second in all. [The journal](cost-of-the-checks.md) has each run, beside release 0.3.

The narrow store was last measured at `16aa80a`, before the log's checks, for 300 s with a machine for each coordinator. The p99 was **91 ms** for small plans, 61 ms for commits and 101 ms for older versions, and the merge took **13.8 s**.
That build took **1,509** commits a second from 900 writers on the distant store.

On 3M files and one machine, it took about 2,330 commits a second in each layout.
[The journal](pipelined-log.md) says where the remaining time goes.

### How many coordinators

Give each 4 cores and `--memory 1GiB` at any size of table. On S3 they [share their disks](../docs/architecture.md#the-shared-cache). Allow **150 bytes for each stored row**, dead or alive,
with four indexed columns. Each member holds its part of that, and 2 bytes for every row. Keep the share under half of `--spill-cap`, so that second copies fit and a lost member costs no reads from the store.

| files, and a third more dead rows | members | each one's share | read from the store to fill it | full after |
| --- | --- | --- | --- | --- |
| 60M | 4 | 2.8 GiB | 2.9 GiB | |
| 60M | 8 | 1.5 GiB | 1.5 GiB | 39 s |
| 60M | 16 | 0.8 GiB | 0.8 GiB | |
| 600M | 16 | 8.7 GiB | 7.8 GiB | 152 s |
| 600M | one more, joining 15 | 8.5 GiB | 30 MiB | **90 s** |

More members serve more plans, but no more commits to one table. Sixteen answered **7,370** small plans a second at 60M files; those answers were not checked.
At that size a whole day is 550 MB as JSON, so size the network by the plans.

### What a cluster carries

All on the distant store, with five columns and no plans of a whole day. [The journal](shared-cache.md) has the method, the worse runs, and what made them easier than production.

| table and load | when | small plans, worst class: p50, p99 | commits: p50, p99 | peak RSS |
| --- | --- | --- | --- | --- |
| 20M files, four times the cap of each of 7 members, which share ten cores of one machine; 50 commits and 50 plans a second, uniform keys | no merge | 38, 73 ms | 84, 143 ms | 857 MiB |
| 60M files, four times the cap of each of 8 members on machines of their own; the same load | with a merge of 2M files, which took **18 s** | 53, **169** ms | 98, **231** ms | 937 MiB |
| 600M files, 16 members with 20 GiB; 3,000 writers, 500 commits and 200 small plans a second | no merge | 60, **209** ms | 129, **263** ms | |
| | three merges of 2M files | 92, **710** ms | 0.4, **6.5** s | 990 MiB |
| | the sequencer killed during their commits | 101, **1,239** ms | 5.4, **12.6** s | |

The sequencer is the limit at 600M files. Commits alone take over half of its cores, and it also plans and commits each merge: these took **over two minutes**. After the kill, commits paused for 1.35 s,
but their backlog outlasted the remaining 25 s of the run. At such rates, run large merges one at a time, or when writers are quiet.

### The store

Bytes are for 40 columns.

| for each | requests | bytes written |
| --- | --- | --- |
| slot of the log, with 1 to 100 commits | 1 or 2 PUTs, and a few small GETs | 7 KB a commit |
| checkpoint (100 commits) | 4 PUTs and up to 2 slots | 3 KB a commit, and a root of up to 200 KB |
| compaction | a few PUTs for every eight checkpoints | 3 KB a commit for each level: four at 60M files |
| about 5,700 removes from a run of 32M rows | 1 PUT of its bitmap of dead rows | up to 4 MB |
| merge of 2M files | about 2,000 PUTs, with the compactions that follow | 1.8 GB |
| plan | a few small GETs, which plans that overlap share | |
| coordinator | a listing of the members every 10 s | |

The store holds about 300 bytes for each stored row, 30 more for each indexed column, and all that was written within the table's retention. [Stores](../docs/stores.md#s3) says which servers will do.

### Beyond that

By arithmetic, 6 billion files in one table do not fit 20 GiB however many members there are: each keeps 16 GB of filters, or more with random paths, and 1 GB of bitmaps.
Each also applies every commit. Use several tables, which have logs and sequencers of their own.

## Release 0.4.0 at 6M files

The main job on 6M files, for 40 s after 25 s of warm-up. These are ranges over three runs of `e59d900a`, which alternated with three of `70efe6d1`.

| | Directory | …at 70efe6d1 | Distant store | …at 70efe6d1 |
| --- | --- | --- | --- | --- |
| Commits, p50 | 7.2 to 7.9 | 4.2 to 5.2 | 137 to 138 | 82 to 85 |
| …p99 | 32 to 40 | 17 to 19 | 225 to 447 | 133 to 147 |
| Small plans, worst class, p99 | 19 to 24 | 20 to 25 | 64 to 85 | 65 to 73 |
| Merge of 200,000 files, s | 3.4 to 4.2 | 2.6 to 3.1 | 5.6 to 6.0 | 5.0 to 5.5 |

## On the way to 0.5.0

What the performance page reported at `dd3b8fbe`. A run was 100 s after 60 s of warm-up unless it says otherwise. Times are in milliseconds, and bold figures missed the targets of their day.

### At `fa8a1cc0` and after it

The main job's figures in later sections are from `70efe6d1` or before it, so their commits lack the [second record](cost-of-format-4.md).

Three coordinators on the [distant store](../docs/performance.md#on-an-object-store), with 60M files of 12 columns. The table has entries alone, so its commits look for no files.
These are ranges over [three runs](time-at-full-size.md) of each build, in turn. Commits have since gained [one more look](bugs/lost-record-hid-a-takeover.md), which has not been timed.

| 70 s after a warm-up of 90 | `fa8a1cc0` | 0.4.0 | Target |
| --- | --- | --- | --- |
| Small plans, worst class, p99 | **65 to 87** | 73 to 78 | 70 |
| Commits, p50 | **90 to 92** | 134 to 135 | 85 |
| …p99 | 147 to 152 | 216 to 232 | 170 |
| Older version, p99 | 84 to 126 | 107 to 151 | 150 |
| Merge, s | **5.6 to 6.1** | 8.7 to 9.4 | 6 |
| …its plan and commit, s | **1.8 to 1.9** | 3.4 to 4.2 | 1.5 |
| Reads of the store a second, the merge included | **596 to 613** | 1,314 to 1,326 | 600 when calm |
| Peak resident memory, MiB | 877 to 891 | 894 to 907 | 1,024 |

At 500 commits and 200 small plans a second with three merges and 40M files, [one run](bulk-threads.md#what-it-gave) of `c0d66582` had a p99 of 106 for small plans (target 150) and 214 for commits (400), in 915 MiB. The merges took 19 to 21 s (30).

At ten times the rates and 40M files, commits had caught up 5 s after a kill of the sequencer during the merges. Three coordinators on the distant store took **2,193** commits a second of 40 columns (target 3,000), and at three times their capacity answered 91% of it in time. Those are [single runs](working-a-backlog-off.md#results) of `61dbbd1f`'s changes.

At the usual rates, a kill of the sequencer during the merge kept a plan waiting for 0.6 s at most, and a freeze for 0.9 (target 1). With 40 columns the merge took **6.9 s** on the distant store (24M files; target 6) and **4.4** on a directory (60M; 4). Those are single runs.

On a directory with 60M files of 40 columns, in [single runs](a-plans-roofline.md#at-full-size-on-a-directory) of 50 s, small plans had a p99 of **17** with dated paths, **18** with flat and **24** with hashed ones (target 15).
The merge took **5.7, 12.3 and 13.3 s** (4).

On a directory with 60M files, three runs of `1e27e48e` alternated with three of `70efe6d1`:

| | 0.4.0 | 70efe6d1 | Target |
| --- | --- | --- | --- |
| Small plans, worst class, p99 | **21 to 23** | 18 to 19 | 20 |
| Commits, p99 | **22 to 32** | 18 to 20 | 20 |
| Merge, s | **9.2 to 10.9** | 6.7 to 8.3 | 5 |
| Peak resident memory, MiB | 902 to 912 | 904 to 918 | 1,024 |

### On a directory

One coordinator, and paths that begin with the date. These are ranges over three runs of `7026d3df`, which alternated with three of release 0.3.

| | 7026d3df | 307fced9 | Target |
| --- | --- | --- | --- |
| Small plans, worst class, p50 | 5.0 to 5.5 | 18 to 19 | |
| …p99 | **21 to 26** | 70 to 120 | 20 |
| Commits, p50 | **6.0 to 6.1** | 8.7 to 10.6 | 5 |
| …p99 | **23 to 24** | 40 to 49 | 20 |
| Older version, p99 | 37 to 46 | 105 to 248 | 50 |
| Last hour, first file, p99 | **25 to 34** | 43 to 91 | 20 |
| A day as JSON, files a second | **3.4M to 3.9M** | 3.1M to 4.0M | 5M |
| Merge, s | **9.6 to 10.0** | 6.0 to 8.0 | 5 |
| …its plan and commit, s | **2.2 to 2.4** | 0.7 to 1.0 | 2 |
| Slowest small plan of the warm-up, s | 0.4 to 0.8 | 23 to 28 | |
| Peak resident memory, MiB | 901 to 918 | 875 to 885 | 1,024 |

**The merge is slower than in release 0.3.** [The journal](runs-at-full-size.md) has each run.

With flat and hashed paths (`e138fde1`, one run each), the p99 was **22** and 18 for small plans and **22** for commits. Writers that never pause made about **1,550** commits a second (target 2,000).

### On an object store

Three coordinators reach MinIO through a relay. The **distant** store adds Amazon's published delays, a median of 25 ms to a GET and 50 to a PUT, and stalls one request in 200.
The **narrow** store is 10 ms away, with 200 MB/s for all clients together. Amazon's own service has not been tried.

These are single runs of `a198f88b`, with the store and local disks in memory. They predate two more checks in each read's proof, and the present way of committing a merge.

| | Distant | Target | Narrow | Target |
| --- | --- | --- | --- | --- |
| Small plans, worst class, p50 | 40 | | 18 | |
| …p99 | **1,054** | 80 | **137** | 50 |
| Commits, p50 | **88** | 85 | 32 | |
| …p99 | **236** | 200 | **182** | 75 |
| Older version, p99 | 182 | 250 | 228 | 250 |
| Merge, s | 9.6 | 10 | **16.5** | 10 |
| …its plan and commit, s | **3.2** | 2 | **3.2** | 2 |
| Peak resident memory, MiB | 940 | 1,024 | 953 | 1,024 |

The distant store's slowest plans came just after the merge's commit. In the run with a join and restarts, but no merge, their p99 was **158**.

| Fault, on the distant store | Targets met again, s: commits; plans | Slowest small plan |
| --- | --- | --- |
| Target | 3; 3 | 1,000 |
| Sequencer killed during the merge | **8.4; 9.0** | 830 |
| …frozen during the merge | **8.7; 22.8** | **1,191** |
| …cut off after it | 1.8; 0.9 | **1,063** |
| A coordinator joins | missed before it, too | 289 |
| Rolling restart | 2.3; missed before it, too | 136 |

With scattered [keys](../docs/keys.md), 20M files and 12 columns on the distant store, a plan for one shipment had a p99 of **182** with ascending ids and **144** with random ones (target 120).
Those are single runs of `e138fde1` on an overloaded host.

### Single operations

These were timed on busy machines or earlier builds. Each link gives the conditions.

| | Measured | Target |
| --- | --- | --- |
| [Small plans a second](a-plans-roofline.md#at-full-size-on-a-directory), 60M files, uniform keys: JSON; Arrow | **2,664; 2,929** | 4,000 |
| A whole day, files a second: JSON; Arrow | 7.6M; **10.4M** | 5M; 15M |
| [First plan after launch](empty-disks.md#the-first-plan) with empty disks, 10M files on the distant store | **3.3 to 3.5 s** | 3 s |
| [Capacity left under three times the load](cheaper-plans.md#overload) | **79%** | 90% |
| [Full checkpoint](a-merges-results.md), before it derived its indexes from the old ones | **119 s** | 60 s |
