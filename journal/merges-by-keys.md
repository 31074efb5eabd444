# Merges by keys

## The problem

A merge named its keys in an `IN` list, and past about 16,000 it sent 2,000 ranges, which span the gaps between keys. So 16,025 keys in 25 of 500 files fetched 424 (daily/03).
Spark's `MERGE` named no keys: it read the key column of every file, and conflicted with any other merge.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Longer lists | A parsed value takes 240 bytes, and each of 300 tasks would parse and join the list again |
| Hashes in the request that opens a merge | Files without keys need the values. Spark opens no merge, and states its read in a commit's URL |
| A term of the planner that can stand anywhere | The planner works a piece at a time, and the join must be done once for a run. No merge needs `OR` |
| A stored set that a condition names, joined before the planner runs | Plans, splits, merges and commits all have a `where`, so none needed a new field |

## How it works

- A set is a run with a row for each value, so sorting, spilling, checksums and caching came free. Its paths give the values in order, and its own key index gives their hashes.
- With a run's keys, the shorter list leads and the other skips. Equal ranges of hashes go to the cores.
- For bounds, the set is halved until a piece has at most 16,384 values, and a piece whose span no file meets is passed over.
- A run's matching rows are cached, and those of a large run are stored beside the set for other coordinators. Tasks wait for one join. At first the check of later commits waited too, which reading showed could hold up the sequencer.
- The log does not name sets. A merge takes the slot of its oldest set into its id, and cleanup's horizon already stops there.
- So only an open merge shows that a missing set is lost, and not expired or made up. Its tasks, its commit and `verify` report `corrupt`. At first they blamed the request or saw nothing, and the failure kept later merges from expiring.
- A read is bound to the key columns of its own version. With the newest, an alter would have changed an open merge's tasks.
- Spark evaluates the source once before it sends the keys, also for a `MERGE` that only inserts. Otherwise a source that varies could insert a key whose file was not planned.
- Keys narrow its conflicts only if nothing else in the statement reads the target. Looking at the source alone was wrong: two merges that each inserted `(SELECT max(n) + 1 FROM target)` both committed one number. So did one whose program had collected that number, if the other landed while it ran.

## Figures

`bench keys` on a directory, on a shared machine: seconds from sending the keys until all 300 tasks are read. Each row is one run, whose first merge is cold.

| Files, memory | 16,000 keys | 1M keys | Files for 1M, and false ones | Peak RSS |
| --- | --- | --- | --- | --- |
| 60M, 1 GiB | 2.9, 1.5 | 13.2 | 20.8M, 3,577 | 754 MiB |
| 10M, 1 GiB | 2.5, 1.2 | 6.9 | 8.9M, 98 | 652 MiB |
| 10M, 256 MiB | 1.8, 1.4 | 14.2 | the same | 229 MiB |

By bounds alone, on 10M files with narrow ids, opening a merge of 16,000 keys took 0.8 and 0.5 s, and planned as many files as the `IN` list. 1M keys took 6.3 s.

## The command on the distant store

500 corrections by shipment and event time plan 498 of 100,000 files, and rewrite all 498. Samples of the command's main thread divide its 7.9 s:

| Step | s |
| --- | --- |
| Fetching: a HEAD and a GET for each file, 32 at a time, with no hedge | 2.4 |
| Loading the JVM, the clients and DuckDB | 1.4 |
| Storing the source and the keys, and opening | 1.8 |
| Matching and writing | 0.7 |
| Handing in and committing | 0.8 |
| Sweeping | 0.5 |

The S3 client now loads beside DuckDB, and the keys are sent beside the source. In alternate runs on a loaded machine that gave 8.6, 7.6 and 8.5 s against 9.4, 8.5 and 9.3.
The first merge on a new coordinator took 13 s either way. Correcting every event of 500 shipments rewrote 12,217 files in 85 s, without workers and before these changes.

## Costs

- A composite key is judged column by column, so a file that has each value in some other row is planned too.
- Each set is one more write to the store, so it needs a `write` token. In Spark it is also one more job.
