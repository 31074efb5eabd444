# What format 3 costs the main job

Format 3 put a catalog and [new checks](checking-the-log.md) on the paths of commits and reads. Their requests had been counted on a fake store, but never timed at full size.

Release 0.3 (`307fced9`) and the new build ran `bench job --warm-up 60s --duration 100s` in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Each wrote its own table of 60M files, and ran its own load generator, whose heap was capped at a fifth of the 128 GiB. Figures are run by run, and times are in milliseconds.

## The distant store

MinIO's data and the coordinators' local directories were in `/dev/shm`. All 16,726 answers of each run were right.

| | `307fced9` | `77cdd867` |
| --- | --- | --- |
| small plans, worst class, p50 | 37, 33, 33 | 75, 72, 72 |
| …p99 | 2,220, 86, 86 | 153, 152, 152 |
| commits, p50 | 257, 252, 247 | 284, 283, 283 |
| …p99 | 484, 484, 494 | 496, 518, 504 |
| older versions, slowest of 93 | 4,796, 123, 172 | 179, 152, 179 |
| merge, s | 9.2, 7.0, 7.4 | 9.7, 9.1, 9.1 |
| …its plan and commit, s | 3.2, 2.6, 2.7 | 3.1, 2.7, 2.7 |
| peak RSS, MiB | 921, 899, 893 | 925, 908, 909 |
| longest small plan in the warm-up, s | 67, 50, 52 | 54, 44, 42 |
| the machine's wait for its host's processors, s | 83, 10, 18 | 13, 1, 1 |

The first run of 0.3 was short of processors, and its warm-up's backlog lasted into the measured time.

### Why plans took twice as long

The slowest 1% of each class of small plan spent 113 to 159 ms in the phase `proof`, against 18 to 45 in the two calm runs of 0.3. The first guess was that a round is the slowest of three requests.
A model of the proof alone, with the relay's times and 17 plans a second, showed that this explains less than half of the rise in the median.

The rest is in the catalog's check, which asks for the size of a record that is absent. On S3, a HEAD that finds nothing is followed by a GET, to tell why. So a read is two round trips and a commit three.
The fake store counts that as one request. Also, a waiting read no longer starts further rounds until the first is overdue.

| The proof, modelled | p50 | p99 | A plan for one identifier, measured |
| --- | --- | --- | --- |
| 0.3: one request, with further rounds while anyone waits | 26 | 53 | 29 to 31, 61 to 65 |
| `77cdd867`: three requests, one of them two round trips | 65 | 151 | 70 to 72, 145 to 152 |
| Three requests of one round trip | 44 | 118 | |
| …with further rounds, for 2.2 times the requests | 45 | 83 | |
| …and each fact settled by its own first answer | 40 | 70 | |

The merge's further two seconds lie in its tasks, and were not traced.

`4e23d35b` asks the catalog in one request, and `417a78b2` takes the model's last row.

### After those changes

Both builds ran again, and all answers were right.

| | `307fced9` | `38a2786c` |
| --- | --- | --- |
| small plans, worst class, p50 | 34, 34, 32 | 42, 41, 42 |
| …p99 | 125, 102, 94 | 204, 86, 94 |
| commits, p50 | 252, 252, 247 | 260, 263, 259 |
| …p99 | 507, 481, 536 | 505, 521, 514 |
| older versions, slowest of 93 | 145, 150, 155 | 319, 199, 134 |
| merge, s | 7.2, 7.4, 7.5 | 11.1, 8.0, 7.9 |
| …its plan and commit, s | 2.4, 3.0, 3.1 | 2.3, 3.2, 3.0 |
| peak RSS, MiB | 896, 894, 897 | 899, 906, 905 |
| GETs a second | 252, 253, 261 | 639, 652, 638 |
| the machine's wait for its host's processors, s | 1, 4, 2 | 9, 2, 7 |

A plan for one identifier took 38 to 39 ms, with a p99 of 68 to 77; the model had said 40 and 70. So three checks cost a median plan 8 ms and a commit 10, and 2.5 times the GETs.

The merge is slower in every pair. Its three slowest tasks queued at a coordinator for 2.3 to 5.7 s against 0.7, and spent 125 to 145 ms in `proof` against 13 to 23. Why was not traced.
Nor was why the new build wrote less to this store within a run: 1.4 GiB against 1.8 to 2.6. On a directory both wrote 2.6.

## A directory

The store and the local directory were on ext4. All 16,726 answers of each run were right.

| | `307fced9` | `786ee8ca` |
| --- | --- | --- |
| small plans, worst class, p50 | 20.6, 17.2, 18.9 | 17.7, 14.3, 15.6 |
| …p99 | 256, 85, 112 | 285, 68, 72 |
| commits, p50 | 9.4, 9.1, 10.6 | 6.9, 5.4, 6.5 |
| …p99 | 75, 47, 107 | 128, 30, 48 |
| older versions, slowest of 93 | 286, 119, 235 | 231, 90, 88 |
| merge, s | 7.4, 6.8, 8.0 | 12.0, 6.1, 6.9 |
| …its plan and commit, s | 0.9, 0.7, 1.0 | 1.5, 0.7, 0.9 |
| peak RSS, MiB | 887, 884, 885 | 883, 881, 884 |
| the machine's wait for its host's processors, s | 18, 6, 3 | 41, 0.3, 0.6 |

The medians fell in every pair. A plan's mean time in `proof` went from 3.1 to 4.5 ms down to 0.4 to 0.8, as expected without the listing, and a commit's in `write` from 6.3 to 8.0 down to 3.3 to 5.1.
The tails overlap and rise with the wait for the host, so they show neither a gain nor a loss.
