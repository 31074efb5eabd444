# Stored indexes at full size

The [new indexes](entries-in-the-index.md), [tiles](tiles.md) and the scheduler had each been timed on small tables and a busy machine.
Release 0.3 and the build of "Build each index once, and store it beside its run" ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Each had its own table of 60M files in a directory. The job was `bench job --warm-up 60s --duration 100s`. The rate is that of 16 clients reading JSON for 10 s, after 30 s. All answers were right.

| | `307fced9` | new |
| --- | --- | --- |
| small plans, worst class, p99, ms | 86, 142, 105 | 24, 24, 34 |
| small plans a second | 286, 273, 292 | 2,054, 2,103, 2,116 |
| commits, p50, ms | 7.5, 10.3, 10.1 | 6.4, 6.4, 6.2 |
| …p99 | 66, 50, 49 | 23, 23, 22 |
| older versions, slowest of 93, ms | 84, 189, 133 | 42, 59, 151 |
| the last hour, p99, ms | 152, 212, 191 | 519, 426, 573 |
| a whole day as JSON, M files/s | 5.1, 3.1, 3.0 | 1.8, 2.0, 2.1 |
| merge, s | 5.4, 7.4, 6.9 | 10.4, 9.9, 9.9 |
| peak RSS, MiB | 875, 884, 878 | 906, 902, 905 |
| the store, GiB | 24 | 33 |

The merge and the large plans got slower. The slowest tasks queued for 9 s and then computed for 85 ms, and 300 of those on the three cores that costly work may use are 8.5 s.
In a profile at a smaller size, 44% of the work on a result was indexing it. [What was done about it](a-merges-results.md) has a page of its own.

## Scattered keys

One run on a busy machine, before the new indexes, with 60M files of five columns and 8.1 billion stored keys at 3.2 bytes each.
Merges by 16,000 keys were planned and read in 2.9 and 1.5 s (415,000 files), and one by 1M keys in 13 s (20.8M files, 3,577 false), in 754 MiB. One shipment's p99 in the job was 28.5 ms.

## PostgreSQL

It first chose the index on a day and an identifier for plans that name no day: 0.94 ms for one identifier, against 0.07 with the right index. Those indexes are now partial.
SP-GiST was slower than GiST, at 0.12 ms. It has not been run at full size.
