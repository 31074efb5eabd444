# The figures of 0.5.0

The manual's figures had come from seven builds, so no two of its rows could be compared. These come from one: 9dcd9b0e, against 0.4.0 (3f34d537).
The release also has aa79dd10, a later fix of a race in `Liveness`. That was [timed by itself](#the-last-fix).

## On the distant store

The builds ran in turn, 0.4.0 first, three times each, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. MinIO's data and the coordinators' disks were in memory.
The load generator was 0.5.0's for both. Each build wrote its own table in its first run, and each job had a fresh copy of it. A run is two jobs, started in the build's checkout:

```sh
dist/build cli bench
mount -o remount,size=110G /dev/shm
export AWS_EC2_METADATA_DISABLED=true
job="../candidate/ledgerline bench job --launcher $PWD/ledgerline --scratch /dev/shm --profile distant
  --files 60M --columns 12 --keep /dev/shm/t-$(basename $PWD) --warm-up 60s"
$job --output calm --duration 60s
$job --output kill --duration 45s --fault kill:sequencer@78-95
```

`../candidate` is the checkout of 9dcd9b0e, and `minio` is on the path. All twelve jobs are below. None failed or was repeated, and every answer was right.

### What they show

- **Commits gain**: p50 from 134-139 ms to 96-99, and p99 from 212-247 to 149-155. The p99 meets its target of 170; the p50 misses 85.
- **The merge gains**, from 8.3-13.3 s to 5.7-6.3, in its tasks and its commit. It misses 6 s in two runs of three. Its plan and commit take 2.1 to 2.5 s, against a target of 1.5.
- **Small plans show no clear gain at p99**: 68 to 73 ms, against 69 to 79. The ranges overlap, and two runs of three miss 70. The medians are 2 to 5 ms lower.
- **Plans during the merge are no better.** The worst class has 107 to 197 ms there, against 74 to 115. A class has only about a hundred plans in those seconds, so one or two decide its p99.
  Nor are commits, at 260 to 304 against 221 to 299. The longest pause between acknowledgements, around the merge's end, grew from 0.17-0.22 s to 0.24-0.29.
- **A kill costs the merge 0.8 to 1.0 s**, where it cost 4.5 to 10.1. The slowest commit waits 1.0 to 1.1 s, where it waited 1.9 to 2.3, and the slowest small plan 0.64 to 0.75 s, against 0.74 to 0.98.
  Commits were within 200 ms again after 0.9, 0.9 and 4.3 s. The last misses the target of 2 s; the slow commits there were due at second 82, as the merge ended.
- **Reads of the store halve, but the bill falls by only 4 to 6%**, and not at all with a kill. Writes and listings, which cost more, rose by a fifth.

These jobs measure 60 and 45 s, where the main job has five minutes, and 12 columns, where its targets are for 40. The older version's p99 is the slowest of 67 or 50 requests.

### Without a fault

Times are in milliseconds unless marked. A class's row has its number of requests, and then p50, p99 and the longest wait. The merge opens at second 80.

| | 0.5.0, run 1 | 0.5.0, run 2 | 0.5.0, run 3 | 0.4.0, run 1 | 0.4.0, run 2 | 0.4.0, run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Needle (733) | 37.5; 64.6; 87.2 | 38.3; 70.8; 114.9 | 37.5; 59.8; 86.4 | 42.1; 75.3; 115.3 | 40.9; 68.6; 79.9 | 40.5; 65.0; 74.7 |
| Range or prefix (736) | 38.1; 61.5; 77.2 | 39.1; 68.2; 95.7 | 37.5; 62.7; 92.3 | 41.6; 78.9; 86.9 | 40.7; 67.8; 87.9 | 40.2; 69.2; 79.4 |
| Minutes (819) | 38.9; 67.5; 154.8 | 38.4; 65.2; 89.7 | 37.8; 73.0; 196.6 | 43.0; 78.6; 190.7 | 41.2; 70.5; 195.2 | 41.9; 68.8; 124.1 |
| Day and column (749) | 37.6; 66.3; 106.6 | 37.9; 64.4; 162.4 | 36.9; 68.1; 151.4 | 41.9; 74.4; 123.5 | 40.4; 63.9; 101.9 | 39.5; 65.9; 143.5 |
| Older version (67) | 38.3; 119.8; 119.8 | 39.4; 79.1; 79.1 | 39.6; 59.4; 59.4 | 49.2; 160.3; 160.3 | 48.5; 105.7; 105.7 | 51.3; 121.0; 121.0 |
| Commits (3,000) | 97.9; 155.4; 346.1 | 98.5; 154.6; 292.1 | 95.7; 148.6; 319.0 | 139.3; 247.4; 331.3 | 134.7; 212.2; 267.8 | 134.1; 217.7; 356.9 |
| During the merge, p99: the four classes of small plans | 87.2; 77.2; 86.2; 106.6 | 114.9; 95.7; 80.1; 78.6 | 63.6; 92.3; 196.6; 92.1 | 115.0; 86.1; 94.9; 98.2 | 74.2; 67.5; 72.0; 62.9 | 69.2; 73.9; 92.9; 79.8 |
| …older version; commits | 80.3; 299.5 | 73.1; 259.5 | 46.9; 304.1 | 123.6; 286.7 | 77.8; 220.8 | 121.0; 298.5 |
| Merge; its plan; its commit, s | 6.3; 1.11; 1.20 | 6.2; 0.87; 1.26 | 5.7; 1.22; 1.24 | 13.3; 1.22; 4.97 | 8.7; 0.93; 2.64 | 8.3; 0.83; 2.04 |
| Longest pause between acknowledgements, s | 0.29 at 86.1 | 0.28 at 86.0 | 0.24 at 85.6 | 0.22 at 93.1 | 0.17 at 89.0 | 0.22 at 88.1 |
| Reads; writes and listings, a second | 618.2; 242.2 | 607.7; 240.3 | 616.6; 243.2 | 1,316.1; 199.1 | 1,339.2; 200.6 | 1,341.1; 198.4 |
| A month of these at Amazon's prices | $3,780 | $3,745 | $3,792 | $3,945 | $3,988 | $3,962 |
| Peak RSS, MiB; cores busy | 873; 5.0 | 867; 4.5 | 874; 4.1 | 904; 5.4 | 912; 5.0 | 899; 4.9 |
| Terms begun | 1 | 1 | 1 | 1 | 1 | 1 |
| Answers, all right | 12,594 | 12,594 | 12,594 | 12,594 | 12,594 | 12,594 |

### With the sequencer killed

The merge opens at second 75. The sequencer is killed at 78, and started again at 95.

| | 0.5.0, run 1 | 0.5.0, run 2 | 0.5.0, run 3 | 0.4.0, run 1 | 0.4.0, run 2 | 0.4.0, run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Needle (555) | 39.4; 519.9; 600.1 | 38.8; 543.2; 662.0 | 38.7; 578.6; 693.8 | 42.9; 562.2; 743.4 | 43.6; 691.2; 920.1 | 41.9; 657.4; 939.5 |
| Range or prefix (541) | 38.3; 68.4; 480.8 | 38.7; 174.3; 726.0 | 38.0; 247.8; 752.1 | 42.1; 199.7; 719.4 | 44.5; 485.6; 721.4 | 43.0; 456.2; 978.9 |
| Minutes (614) | 39.3; 343.0; 598.0 | 39.7; 226.8; 518.4 | 39.5; 287.7; 752.6 | 43.6; 248.7; 627.2 | 45.9; 334.3; 848.4 | 43.5; 461.3; 946.2 |
| Day and column (556) | 38.6; 392.7; 640.5 | 37.9; 398.1; 647.2 | 38.5; 436.0; 705.0 | 42.3; 456.4; 743.4 | 44.0; 712.2; 908.3 | 42.1; 524.8; 864.3 |
| Older version (50) | 41.7; 124.7; 124.7 | 43.2; 171.0; 171.0 | 40.4; 112.1; 112.1 | 50.6; 89.3; 89.3 | 52.4; 105.8; 105.8 | 51.9; 161.4; 161.4 |
| Commits (2,267) | 96.9; 567.3; 1,041.4 | 96.6; 513.3; 971.8 | 96.0; 653.8; 1,103.9 | 138.2; 1,512.4; 1,938.4 | 142.2; 1,821.7; 2,316.3 | 137.3; 1,628.2; 2,056.2 |
| During the merge, p99: the four classes of small plans | 582.1; 480.8; 495.4; 539.6 | 610.8; 726.0; 465.4; 647.2 | 693.8; 752.1; 554.0; 705.0 | 648.2; 489.2; 448.5; 660.0 | 815.1; 565.8; 541.2; 829.4 | 890.9; 978.4; 574.5; 621.1 |
| …older version; commits | 124.7; 927.2 | 171.0; 874.0 | 111.5; 1,000.4 | 77.6; 1,810.4 | 104.4; 2,109.4 | 80.5; 1,953.8 |
| Merge; its plan; its commit, s | 7.3; 0.98; 0.96 | 7.0; 0.90; 1.07 | 6.7; 0.91; 1.13 | 17.8; 1.12; 8.86 | 18.8; 1.13; 8.37 | 15.6; 1.00; 7.14 |
| Longest pause between acknowledgements, s | 0.72 at 78.0 | 0.73 at 78.0 | 0.91 at 78.0 | 0.82 at 78.0 | 0.84 at 78.0 | 0.97 at 79.0 |
| Small plans within 80 ms again after, s | 0.8 | 1.2 † | 0.7 † | 1.7 | 11.1 † | 1.4 † |
| Commits within 200 ms again after, s | 4.3 † | 0.9 | 0.9 † | never † | never † | 8.3 † |
| Reads; writes and listings, a second | 652.2; 252.8 | 661.2; 252.3 | 644.9; 252.7 | 1,255.7; 205.5 | 1,214.5; 205.2 | 1,242.1; 203.8 |
| A month of these at Amazon's prices | $3,953 | $3,955 | $3,944 | $3,964 | $3,919 | $3,929 |
| Peak RSS, MiB; cores busy | 885; 4.8 | 894; 4.7 | 894; 4.9 | 898; 4.8 | 906; 5.4 | 893; 5.0 |
| Terms begun | 2 | 2 | 2 | 2 | 2 | 2 |
| Answers, all right | 11,058 | 11,058 | 11,058 | 11,058 | 11,058 | 11,058 |

The limits of 80 and 200 ms are those that `bench` reports by, and are looser than the targets of 70 and 170. A limit counts as met once it holds for ten seconds; "never" means not before the run ended.
† marks a limit that was missed in the ten seconds before the kill too. Those include requests that the kill caught in flight.

Here is the longest wait of the requests due in each second, from `latency.csv`. [The plot](../docs/waits.svg) shows, for each release and kind of request, the run with the longest wait.

```text
second     70   71   72   73   74   75   76   77   78   79   80   81   82   83   84   85   86   87   88   89   90   91   92   93   94   95   96   97   98   99  100
small plans
0.5.0 1    62   53   58   55   54   64   70   83  641   74   98   59   60   62   73   63   57   69   60   66   59   64   63   65   60   57   64   64   50   58   62
0.5.0 2   196   57   49   53   66   61  124  726  662  121   68   57   55   64   57   69   64   57   53   62   58   50   56   63   56   59   66   56   74   61   50
0.5.0 3    71   58   65   52   60   54   74  753  705   75   60   68   59   66   59   53   61   54   58   59   69   62   62   55   61   69   63   66   66   53   62
0.4.0 1    64   75   60   67   58   68   74  719  743   92   70   72   70   72   62   61   68   62   65   66   59   63   59   78   73   59   66   82   56   59   68
0.4.0 2    62   70   58   61   57   72  152  771  920  114   94   70   70   64   73   89   75   61   62   91   66  167   57   85   68   62   71   62   60   64   56
0.4.0 3    59   66   58   65   71  136   97  979  940  105   72   64   66   94   61   62   67   66   66   73   65   60   67   58   67   65   69   62   56   63   84
commits
0.5.0 1   149  136  145  145  133  138  181 1041  927  178  129  141  270  160  130  136  136  122  134  136  150  140  149  145  138  131  155  128  149  145  127
0.5.0 2   132  134  143  141  126  132  139  972  959  190  126  321  136  173  121  127  139  141  134  136  124  131  120  138  123  147  133  138  133  148  130
0.5.0 3   129  124  122  143  122  128  150 1104 1000  153  141  295  135  154  129  159  130  128  127  123  140  141  141  131  120  151  127  160  142  141  190
0.4.0 1   194  205  190  209  189  208  213 1938 1919  901  243  255  192  201  231  194  286  254  221  223  250  225  207  178  173  189  221  200  224  195  201
0.4.0 2   203  262  196  193  234  201  290 1644 2316 1257  365  294  220  224  227  194  222  228  230  192  239  256  207  356  192  196  214  219  181  213  216
0.4.0 3   199  195  231  205  194  198  255 2056 2019 1028  237  227  185  194  218  202  205  209  195  203  199  215  202  196  180  193  200  219  187  182  183
```

### The host

The machine shared its host with others. Its cores waited longer for the host's in each run of 0.4.0 than in the run of 0.5.0 that followed, which may flatter 0.5.0.
The slowest job of 0.4.0 without a fault is in the run with the longest waits, so the better end of its ranges is the fairer one to compare with. The first runs include writing the table.

| | 0.5.0, run 1 | 0.5.0, run 2 | 0.5.0, run 3 | 0.4.0, run 1 | 0.4.0, run 2 | 0.4.0, run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Both jobs, s | 350 | 295 | 290 | 359 | 287 | 288 |
| Processor time, s | 3,034 | 2,186 | 2,117 | 3,542 | 2,572 | 2,478 |
| Waits for the host's processors, s | 7.7 | 30.4 | 2.7 | 90.4 | 56.5 | 29.9 |

## On a directory

Another virtual machine of 32 cores, with 64 GiB and a busier host. The directory was in memory, so a sync cost nothing. 0.4.0 wrote the table, of 60M files and 40 columns, and 0.5.0 had a hard-linked copy that was switched to format 5.
The builds ran in turn, 0.4.0 first, under 0.5.0's load generator. None failed or was repeated, and every answer was right.

```sh
job="ledgerline bench job --launcher BUILD/bin/ledgerline --scratch /dev/shm --store STORE"
$job --warm-up 40s --duration 36s
$job --coordinators 3 --warm-up 24s --duration 33s --fault kill:sequencer@37      # two seconds into the merge
```

| Runs 1, 2, 3 | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| Small plans, worst class, p99 | 29.6, 29.8, 29.3 | 22.4, 28.7, 39.9 |
| Commits, p50 | 4.4, 3.8, 4.4 | 4.4, 4.7, 6.1 |
| …p99 | 22.2, 16.7, 17.2 | 17.8, 16.7, 31.1 |
| Older version, the slowest of 39 | 47, 45, 54 | 42, 56, 57 |
| Merge, s | 7.6, 5.9, 6.8 | 8.5, 8.5, 13.8 |
| …its commit, s | 0.72, 0.55, 0.46 | 1.32, 1.46, 3.4 |
| Peak RSS, MiB | 896, 881, 896 | 914, 915, 915 |
| The host took during the merge, % | 6, 0, 4 | 1, 1, 13 |
| *With the kill* | | |
| Slowest small plan around it | 84, 132, 83 | 92, 189, 223 |
| Small plans, worst class, p99 | 30, 59, 59 | 68, 64, 142 |
| Commits, p99 | 23, 49, 57 | 53, 43, 212 |
| Slowest commit | 166, 309, 238 | 443, 397, 499 |
| Commits within 20 ms again after, s | 0.9, 8.7, never | 6.2, 5.2, never |
| Merge, s | 4.4, 5.5, 5.3 | 7.3, 7.0, 9.3 |
| The host took during the merge, % | 3, 10 to 14, 6 to 11 | 3 to 4, 4 to 6, 5 to 14 |

The merge gains, and **plans do not: on a quiet host 0.4.0 was as quick or quicker**. Both miss the target of 15 ms. The warm-ups were short, and the compiler took 0.6 of the four cores during the merge of 0.5.0's second run.

## The last fix

aa79dd10 against 9dcd9b0e, in turn, on the distant store with 10M files of 12 columns, and `--warm-up 20s --duration 27s --fault kill:sequencer@31`. Every answer was right. The ranges overlap.

| Runs 1, 2, 3 | aa79dd10 | 9dcd9b0e |
| --- | --- | --- |
| Commits, p50 | 98.6, 98.8, 98.1 | 100.4, 99.5, 95.7 |
| …p99 | 709, 544, 725 | 803, 600, 465 |
| Their pause, s | 0.88, 0.74, 0.93 | 0.98, 0.68, 0.65 |
| Slowest small plan | 671, 482, 657 | 559, 491, 540 |
| Merge, s | 5.2, 4.7, 5.0 | 6.0, 4.7, 4.6 |
