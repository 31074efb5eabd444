# The main job on data that it was not tuned to

## The problem

Every figure so far came from one schema, with short paths and one partition column, in runs that `synth` wrote. We added
four shapes: `--layout long`, `--layout nested`, `--schema payments` and `bench grow`. The model still holds each bound as
a number, and a schema only spells it differently, so one oracle checks every answer in all of them.

## What we measured

Commit `a287327`, 1 GiB, four cores, 60 s of warm-up and 60 s with the merge, one run each. The store and the local
directory were in memory (tmpfs), so commits paid nothing for syncing. Table, indexes and merge had to fit 26 GB, which is
why the large tables have fewer than 40 columns. Every request was answered, and rightly. Times are p99, in milliseconds.

```sh
./ledgerline synth shipments --store $S OPTIONS     # or: bench grow OPTIONS, with a coordinator on $S
./ledgerline bench job --store $S --in-place --scratch $DIR --warm-up 60s --duration 60s
```

| options | small plans | older version | commit | last hour: first file; files a second | merge | RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| target | 100 | 500 | 50 | 100; 3M | 10 s | 1,024 |
| `--files 60M --columns 28 --layout nested --seed 12` | 48 | 44 | 16 | 45; 3.6M | 6.8 s | 875 |
| `--files 60M --columns 28 --schema payments --seed 13` | 39 | 63 | 12 | 40; 4.8M | 6.5 s | 871 |
| `--files 60M --columns 12 --layout long --seed 14` | 54 | 32 | 11 | 39; **2.4M** | 6.2 s | 868 |
| `--files 6M --columns 400 --seed 11` (a merge of 200,000) | 32 | 34 | 18 | 22; 5.7M | 5.1 s | 851 |
| `--files 120M --columns 5 --seed 16` (`--merge-files 2M`) | 68 | 72 | 14 | 63; 4.1M | 4.4 s | 879 |
| grown: `--files 25M --columns 5 --seed 15` | 26 | 70 | 9 | 30; 5.5M | 2.6 s | 859 |
| grown: the same with 45M files, and `--spill-cap 4GiB` | **1,903** | **1,250** | 18 | 29; **0.7M** | 4.6 s | 881 |

Five columns would need about 200M files for the main job's bytes; 120M is what fitted. A grown table keeps all its
history, about four times its size, so we could not grow one of 60M files and 40 columns.

The earlier runs, on a busier machine and older code, some with a profiler attached:

| table | commit | small plans | commit p99 | merge | note |
| --- | --- | --- | --- | --- | --- |
| 6M, 400 columns | `ca3aaa8` | 30 | 20 | 5.9 s | |
| 60M, 40 columns, nested | `ca3aaa8` | **132** | **104** | **14.0 s** | builds shared its cores |
| the same | `d497c5e` | **17,826** | **70** | 9.2 s | the first indexes outlasted the warm-up; 121 plans gave up |
| 60M, 35 columns, nested, 40 s | `4bd1744` | **736** | 29 | 8.7 s | one stall of 0.9 s with idle cores; the local directory was on a busy disk; cause not found |
| 60M, 40 columns, payments | `1452939` | **38,765** | 49 | **10.5 s** | 128 plans gave up |
| the same, 40 s | `c3aa337` | 62 | 21 | 8.7 s | the machine ran out of memory before the answers were checked |
| 60M, 25 columns, long | `1d8380d` | 70 | 14 | 7.1 s | |
| 120M, 5 columns, 40 s | `4bd1744` | **150** | 17 | 5.1 s | nearly all slow plans fell among the merge's tasks |
| grown, 50M, 5 columns | `399c008` | 32 | 8 | 3.8 s | older version 78; the default spill cap, of which it used 6.1 GiB |

## What broke: keys with a long common prefix

The payments table collapsed. Its identifiers are 52 bytes, of which 40 never vary, and its `decimal(38,2)` is a key of 16
bytes, most of them the same. The indexes took 83 core-seconds in the first 70 s, and the backlog lasted until second
102. The profile showed comparing and copying of keys, in builds and in searches alike: each page was expanded to whole
keys for every search. Long keys also fill a builder's memory sooner, which gives more batches, and a search reads
pages of each.

| option | helps | why not |
| --- | --- | --- |
| keep a prefix for each page, and compare past it | searches, even where a column has several prefixes | does nothing for the builder's batches, and touches every loop over keys. Not built |
| index only the first bytes of each key | everything | those are exactly the bytes that are the same. Not built |
| **leave out what all keys of the run start with** | builds and searches | chosen |

The prefix, `Stem`, follows from the run's bounds, so nothing new is stored. A search cuts it from its own values, and
one that lacks it lies below or above every key. With that change alone, 45M files and 5 columns had a p99 of 66 ms. We have
no run of that size without it. The later runs at 60M also have a faster index builder.

One file with another prefix takes the stem away from its whole run. Such a column costs what it did before, less the
faster builder; we did not measure that.

## What is still wrong

- **A spill cap close to the size of the indexes.** With 4 GiB, where the newest version's indexes need about 3.4 GiB,
  the grown table missed by far. Our guess is that the auditors' old versions, whose runs compaction has since replaced, get
  indexes that push out the current ones. We did not profile it. A table from `synth` hides this, since its old versions
  share their runs with the newest. The default cap of 20 GiB was not reached in these two minutes, and a longer run might.
- **Long paths** make each line of a plan twice as long, and the last hour arrives at 2.4M files a second. A whole day came at
  3.0M.

## Wrong guesses

We expected 400 columns and the grown table to break first. Both passed at once. We also expected that a date in second
place would need a change of its own. Its profile showed nothing that the other layouts do not have, and it met its targets
after the general work on index builds and decoding.
