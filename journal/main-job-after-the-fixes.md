# The main job after the fixes of known losses

The question: did the fixes cost anything at full size, and do the three changes for merges (checks shared among slots in
flight, one pass over a merge's adds, and one fetch for an index) bring the merge back to the 9 s of `70efe6d1`?

```sh
./ledgerline bench job --profile distant --files 60M --columns 12 --keep /dev/shm/t --scratch /dev/shm --warm-up 90s --duration 100s
```

Three runs of each commit, in turn, on a 32-core virtual machine that ran nothing else. Its host is shared. The table was written once, by
`3f34d537`. All 19,747 answers of each run were right. Times are in milliseconds unless marked.

| Run | Commit | Small plans, worst class, p99 | Commits: p50; p99 | Older version, p99 | Merge, s: all; plan; commit | Peak MiB | Seconds that cores waited for the host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `3f34d537` | 1,010 | 162; 839 | 1,482 | 25.7; 1.6; 10.1 | 933 | 2,092 |
| 2 | `a8a22985` | 75 | 131; 209 | 114 | 9.1; 1.4; 2.5 | 912 | 2 |
| 3 | `3f34d537` | 88 | 135; 231 | 221 | 10.7; 1.3; 3.4 | 892 | 53 |
| 4 | `a8a22985` | 96 | 135; 238 | 229 | 10.9; 1.1; 1.5 | 923 | 94 |
| 5 | `3f34d537` | 125 | 136; 416 | 126 | 11.6; 1.3; 2.8 | 910 | 91 |
| 6 | `a8a22985` | 133 | 133; 245 | 121 | 9.1; 1.0; 2.3 | 934 | 22 |

Run 1 was starved by the host, and says nothing about the release.

- The merge's commit is shorter in every pair: 1.5 to 2.5 s against 2.8 to 3.4. The whole merge is not yet under 9 s, since its tasks take 5 to 8.
- Plans and commits are no different, within this spread.
- The three changes were timed together here. Twelve columns hide what the third mends.
- A table of entries alone hides the look for a commit's files.

## With slot copies, and a kill during the merge

The same, with `--warm-up 75s --duration 60s --fault kill:sequencer@99-125`. Each commit wrote its own table, so `e308ee8e` stores [copies](slot-copies.md), with a budget of 60 twins a second.
All 14,155 answers of each run were right.

| Run | Commit | Small plans: worst p99; slowest | Commits: p50; p99; slowest | Merge, s: all; plan; commit | Longest pause of commits, s | Within 200 and 80 ms again, s: commits; plans | Peak MiB | Waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `3f34d537` | 396; 1,024 | 141; 1,676; 2,339 | 18.8; 1.2; 9.2 | 1.1 | never; 6.6 | 889 | 128 |
| 2 | `e308ee8e` | 245; 876 | 103; 621; 1,784 | 10.8; 1.3; 1.4 | 1.0 | 6.7; 0.7 | 909 | 47 |
| 3 | `3f34d537` | 439; 1,001 | 140; 1,837; 2,656 | 17.2; 1.1; 7.3 | 1.0 | never; 2.5 | 929 | 470 |
| 4 | `e308ee8e` | 169; 663 | 101; 455; 1,002 | 10.1; 1.0; 1.2 | 0.8 | 6.0; 1.4 | 903 | 2 |
| 5 | `3f34d537` | 310; 900 | 137; 1,379; 2,097 | 15.6; 0.9; 7.4 | 0.8 | never; 2.8 | 911 | 3 |
| 6 | `e308ee8e` | 239; 792 | 101; 542; 1,774 | 9.9; 0.9; 1.3 | 0.9 | 1.0; 0.7 | 905 | 4 |

- The median commit falls from 139 to 101 ms. That is the copies' own gain, since `a8a22985` had left the median alone. It matches the calculation for a slot that mostly lacks its twin.
- After the kill, the merge's commit takes 1.3 s in place of 7 to 9. The heir now has the removal records, and passes over the adds once.
- The pause itself is the same, and PUTs rise by a tenth.
