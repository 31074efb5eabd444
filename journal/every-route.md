# Timing every route and command

## The problem

The main job uses six routes. Nobody had timed the others on a large table, so any of them might have cost in
proportion to the table without our knowing. `bench routes` now takes about a hundred steps, listed in `routes.txt`, on
an idle coordinator. Running it on a tiny table and on a large one shows what grows.

Left out: the routes between coordinators, lease renewal, the Iceberg catalog's refusals of writes, and the commands that
have benchmarks of their own (`bench rows` for rows, `delta-import.md` for `import`, `bench start-up`).

## What we measured

Commit `27d7303`, 1 GiB and four cores of a busy machine, 40 columns, the dated layout, one run. The large table lay on
ext4. Where a step is repeated, this is the repeat. Times are in milliseconds.

```sh
./ledgerline bench routes --files 10k
./ledgerline bench routes --store /data/60m --scratch /data --skip 'full=|export'
```

| step | 10,000 files | 60M files | what it grows with |
| --- | --- | --- | --- |
| health, metrics, status, OpenAPI, tables; describe at any version or time; history | 2–7 | 1–11 | nothing |
| create, drop, alter, checkpoint, lease, list and abandon merges | 1–23 | 1–15 | nothing |
| explain | 3–6 | 6–15 | runs |
| commit of 10 adds; of 10 removes | 20; 12 | 20; 9 | nothing |
| commit of 5,000 adds; of 5,000 scattered removes | | 125; 68 | the commit |
| commit of 200,000 adds; of 200,000 scattered removes | | 3,343; 769 | the commit |
| open a merge of a day; of the whole table in 1,024 tasks | 24; 20 | 41; 90 | the plan |
| splits of a day; of the table | 6; 5 | 45; 114 | the plan |
| Iceberg: load the table; plan all of it; fetch one task | 5; 108; none | 11; 113; 230 | the reply |
| plan of a day (3M files); of all files | 8; 13 | 605; 12,027 | the reply |
| `IN` list of 5,000 values, before its index is complete | 57 | 222 | the reply |
| `OR` over two wide columns without indexes | 8 | 1,635 | the table, until they are indexed |
| plans with statistics: one identifier; an hour; a day | 16; 12; 16 | 306; 1,343; 13,778 | the blocks touched |
| the actions of a commit of 4M files | | 37,251 | the reply |
| restore after 10,000 scattered removes; after 200,000 | | 5,077; 11,131 | the blocks touched |
| verify | 85 | 37,076 | the retained history |
| vacuum of about 10M records: dry; real | | 10,993; 46,368 | the records |
| any command of the command line that prints little | 280–440 | 270–390 | the JVM's start |
| `files` for a day, as JSON; Arrow; paths; a count of all | 320–360 | 877; 701; 3,188; 348 | the reply |

No routine step grows with the table. The slow ones are all linear in their work, and several used one core.

## What we fixed

| step | cause | change | before | after |
| --- | --- | --- | --- | --- |
| restore after 10,000 scattered removes | each file costs one block of each of 120 streams. 10,000 rows make one part, and a part has one worker | a merge that keeps under a sixteenth of its inputs cuts smaller parts | 9.2 s | 5.1 s |
| vacuum | one batch of deletions at a time, which on S3 is also one round trip at a time | eight batches side by side | 92 s | 46 s |
| `vacuum --dry-run` | a flush for each line | a buffer | 25.1 s | 13.5 s |
| verify, 8M files grown through 11,340 commits | steps of 256 rows decoded each block 16 times, and a run had one core | longer steps, parts side by side | 45 s | 29 s |
| export of 2M files | Zstandard's third level, and dictionaries for values that never repeat | the first level, no dictionaries | 50 core-s, 1,070 MB | 37 core-s, 972 MB |

The first three were measured like the table above, against `d497c5e`. The last two ran at low priority on shared cores.
The vacuum's files do not exist, so it pays for looking and not for unlinking.

## What we left, and why

- **Three quarters of that vacuum was the check for symbolic links**, made for each file. Checking once for each folder
  in a batch would remove most of it. We wrote that and took it back unmeasured: it widens the moment between the check
  and the deletion a thousandfold, in the one place that deletes users' data.
- **Statistics of scattered files** cost a block of every stream for each file, since a block has one checksum and
  its strings are compressed together. That is the floor for restores and for `stats=true`. Smaller blocks would change the
  stored format.
- **A commit's actions are printed on one core**, at 275 MB a second. The planner's parallel encoder would fit, but it
  promises no order, and a follower that is cut off resumes within a commit by counting lines.
- **Verify replays all retained history.** A table of 50M files and 5 columns, grown through 14,175 commits to 25 GB, took
  143 s on shared cores.
- A full checkpoint and an export were timed here only up to 4M files (6 s, and 30 s before the change), for lack of disk.

## A wrong guess

The first run showed every large reply at 450 MB a second, and we suspected the coordinator. It was the JDK's HTTP client
in the benchmark. With the library that the product's client uses, a day's plan arrives at 900 MB a second.
