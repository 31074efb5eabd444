# What the fixes of format 4 cost

A log that lost its last commit used to be served as if whole, so a commit is now [answered only after its milestone is stored](bugs/lost-last-commit-went-unnoticed.md).
Each check of a term also reads [its end record](bugs/marker-that-came-back.md), and each commit searches the removal records for [its effect](commit-effects.md). These were timed together, not one by one.

`./ledgerline bench job --profile P --files 6M --warm-up 25s --duration 40s` ran alternately at `70efe6d1` and `e32bcda9`, on 32 AMD EPYC cores that ran nothing else. Every answer was right. Times are in milliseconds, in the order of the runs.

| | Directory, before | after | Distant, before | after |
| --- | --- | --- | --- | --- |
| Commits, p50 | 5.0, 5.5, 5.6 | 7.7, 6.5, 7.5 | 84, 80, 81 | 138, 136, 138 |
| Commits, p99 | 21, 18, 22 | 26, 28, 26 | 143, 135, 138 | 215, 220, 228 |
| Small plans, worst p99 | 35, 26, 36 | 20, 17, 19 | 74, 68, 69 | 72, 67, 75 |
| Older version, slowest of 44 | 53, 28, 74 | 28, 20, 28 | 139, 89, 76 | 101, 127, 90 |
| Merge, s | 2.8, 2.9, 3.1 | 3.1, 2.8, 3.2 | 6.2, 5.1, 5.3 | 5.8, 5.5, 5.7 |
| …its commit | 170, 160, 160 | 250, 220, 230 | 1,040, 850, 980 | 790, 1,160, 1,260 |

A distant commit takes 55 ms longer, which is about one PUT there. The fix stays, since it turns a silent loss into `corrupt`.
Plans did not slow down. Why their tail was shorter on the directory was not traced. The greatest rate of commits was not run.

## With the later fixes

Merges' results and small handles gained a stored record each. The same job ran alternately at `70efe6d1` and `e59d900a`, and every run exited with 0.

| | Directory, before | after | Distant, before | after |
| --- | --- | --- | --- | --- |
| Commits, p50 | 4.2, 5.2, 4.9 | 7.9, 7.2, 7.9 | 85, 84, 82 | 138, 137, 138 |
| Commits, p99 | 19, 19, 17 | 33, 32, 40 | 147, 139, 133 | 231, 225, 447 |
| Small plans, worst p99 | 21, 25, 20 | 19, 20, 24 | 73, 65, 65 | 64, 70, 85 |
| Merge, s | 2.6, 3.1, 2.9 | 3.4, 3.6, 4.2 | 5.5, 5.5, 5.0 | 6.0, 5.6, 5.9 |

A merge now takes up to a second longer. The distant p99 of 447 was not traced.

## At 60M files

`./ledgerline bench job --profile directory --files 60M --warm-up 60s --duration 100s` ran alternately at `70efe6d1` and `1e27e48e`, on the same kind of machine. All 16,726 answers of each run were right.

| | Before | After |
| --- | --- | --- |
| Commits, mean | 6.1, 6.2, 6.7 | 10.2, 8.3, 9.4 |
| Commits, p99 | 19.1, 18.0, 20.4 | 32.0, 21.5, 28.6 |
| Small plans, worst p99 | 19.2, 18.6, 18.2 | 23.4, 20.5, 21.0 |
| Older versions, p99 | 29.6, 48.3, 25.3 | 48.7, 38.4, 31.0 |
| Merge, s | 8.3, 8.2, 6.7 | 10.9, 9.2, 10.3 |
| …its plan and commit, s | 2.4, 2.2, 0.8 | 3.4, 3.0, 3.0 |
| Peak resident memory, MiB | 904, 906, 918 | 904, 902, 912 |

Commits and small plans now miss their target of 20 ms.

## With shared proofs and large slots

The job of 6M files ran on the distant store, alternately at `70efe6d1` and `86afbb62`. All 6,901 answers of each run were right. Only these figures were kept.

| | Before | After |
| --- | --- | --- |
| Commits, p50 | 82, 84, 84 | 139, 138, 141 |
| Commits, p99 | 141, 139, 141 | 213, 218, 222 |
| Peak resident memory, MiB | 808, 775, 783 | 810, 814, 798 |
