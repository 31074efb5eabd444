# What a merge's 300 results cost

With [stored indexes](stored-indexes-at-size.md), a merge of 2M + 2M files at 60M took 10 s, where it had taken 5.4 to 7.4 and should take 5. Large plans beside it fell to 2M files a second.

Profiles are by async-profiler, of single runs on four cores of a busy machine, whose speed varied by a quarter:
`bench job --files 6M --merge-files 2M --warm-up 45s --duration 36s`.

| Core-seconds during the merge | Before | After |
| --- | --- | --- |
| Verifying results | 5.7 to 6.6 | 4.6 |
| Indexing them | 4.5 to 5.8 | 3.4 |
| The JIT compiler and its sweeper | 6 to 7.3 | 6.8 |
| Reading tasks; looking paths up; storing results | 1.4; 1.7; 0.7 | 1.7; 1.7; 0.7 |
| Local disk, MiB | 232 | 98 |

Unchanged work was a fifth slower in the second column's run.

## Verifying

Every block was decoded twice, and the search for contradictions allocated a new vector whenever a column's kind changed: 2.7 GB in a merge.
Bounds are now checked as that search decodes them. The check also gives its turn up between streams; it had held it for 20 ms.

## Who indexes a small run

| Option | |
| --- | --- |
| The worker, into the store | Not built. It adds 1,200 PUTs and 210 MB, which each coordinator fetches: 4 s of the narrow store's link. It does nothing for results that come as JSON |
| Nobody, until compaction | Not built. Each plan would read 2M rows for 15 s |
| Each coordinator, in its heap | Not built. About 48 MB for each merge, and a full cache admits no entry that has yet to be used |
| Each coordinator, with the entries, as before | Packing and writing paths three times over was half of the work |
| **Each coordinator, with bounds and rows only** | A plan reads the files that it finds from the run. By estimate, 5,000 of the merged files take 12 ms instead of 3, until they are compacted |

## Large plans

A waiter's handicap grew with what its own account had cost. Every check, index and task opened a new account, so a plan that had run for 80 ms waited 20 ms for each chunk.
The handicap now grows by 2 ms with each doubling, and tasks and checks begin as the dearest.

Small indexes were first ranked with them. But on the distant store, the slowest plans came just after the commit and read results that their coordinator had yet to index. A plan that reads
131,000 rows without an index waits for all others that do, while they take the builder's cores. That is the likely cause of the collapses on starved machines, though none was traced. So these indexes go before the checks.

## The JVM

| Tried | Result |
| --- | --- |
| Tenuring after one collection | Each pause had copied 25 MB of cached objects. The mean went from 10.1 ms to 8.2 to 10.1, in five runs. Under overload the collector then took 16% of the time, perhaps because waiting requests were tenured. Taken out, after the runs at 60M below |
| Sweeping code less often; kept | The sweeper took 0.4 to 0.7 core-seconds of a merge. Not timed alone |
| Huge pages: "Tenure early, and ask for huge pages" | 7 to 10% less processor time a plan, request by request in turn. But a load generator with them paused for 269 and 575 ms, probably on touching new ones. Taken out |
| One optimizing compiler thread instead of three | The merge took 5.7 s against 6.4 at 6M files, but 8.0 against 7.7 at 60M. After 22 s of full load it answered 1,270 plans a second against 2,292 |
| A lower priority for the compiler | 6.3 s against 6.4 |
| Compiling at a fifth of the calls | Calm plans took 2.4 ms against 2.9, and the merge 8.1 s against 7.5 |

A first merge compiles 890 methods, and none takes over 2% of that time. A process's later merges should be quicker, but were not timed.
The load generator's own collector stopped it for 240 ms in a merge's first two seconds, which counted as the coordinator's waits. `bench job` now uses ZGC.

## At 60M files

Single runs of 90 s on a machine of their own, whose host kept its processors waiting for up to an eighth of their time. They came before tasks were ranked with the checks. All answers were right.
The job's earlier figures are from another day.

| | Earlier | Now | Target |
| --- | --- | --- | --- |
| Merge, s | 9.9 to 10.4 | 7.7 | 5 |
| A day as JSON, M files/s | 1.8 to 2.1 | 3.8 | 5 |
| The last hour's p99, ms | 426 to 573 | 412 | |
| Small plans' worst p99, ms; at ten times the rate | 24 to 34 | 26; 63 | 20; 50 |
| Small plans a second with uniform keys, one after the other | 1,643 | 2,292 | 3,000 |
| Full checkpoint, s | 37, before tiles and indexes | 119 | 60 |

Printing a line with word stores halved the time for JSON, which had been a tenth of a small plan. What is left is spread thinly: searching 28%, sending 11%, the proof 11%, SQL 8%.

The full checkpoint is bound by the processor, now that windows are indexed while the next is merged. A row takes 3.9 µs to merge and 3 µs to index.
Deriving the new index from the old one, by dropping dead rows and renumbering, might save 2. Keeping the dead rows would make it a copy, but it exists to drop them.

## Against release 0.3

`bench job --warm-up 60s --duration 100s` at 60M files in a directory, alternately on a machine of their own. Each build ran under its own load generator, and the newer one pauses less.
Every answer was right. In the last run of 6f5b23e7, the machine's processors waited 32 s for their host, against about 1 s in the others.

| | 307fced9 | 6f5b23e7 |
| --- | --- | --- |
| Small plans, worst p99, ms | 357, 187, 140 | 19.7, 21.8, 103 |
| Commits, p50, ms | 8.4, 12.2, 10.9 | 5.4, 6.2, 6.6 |
| Commits, p99, ms | 111, 59, 149 | 20.7, 20.4, 46 |
| Older version, p99, ms | 378, 334, 213 | 27, 28, 178 |
| The last hour, p99, ms | 318, 188, 229 | 128, 128, 311 |
| A day of 3M files, p50, ms | 659, 782, 607 | 572, 564, 460 |
| Merge, s | 7.3, 7.5, 7.7 | 6.5, 7.6, 11.9 |
| Peak RSS, MiB | 888, 886, 884 | 894, 889, 894 |
