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
Plans did not slow down. Why their tail was shorter on the directory was not traced. Neither 60M files nor the greatest rate of commits was run.
