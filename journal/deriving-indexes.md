# Deriving an index from the old run's

## The problem

With stored indexes, a full checkpoint of 81M entries took 119 s, where it had taken 37. The target is 60.
In a profile at 6M files, about two fifths of the work was building indexes: packing each path, spilling and sorting, once for each column.

## The options

| Option | |
| --- | --- |
| Read the old leaves in order, drop the dead rows and renumber the rest | Chosen. Nothing is sorted or spilled, and the leaves come out full |
| Thin each leaf where it lies | Not built. Leaves would get emptier with each rewrite |
| Pack the paths once for all columns | Not built. By the profile it saves a sixth of a build |
| Copy runs with their dead rows | Not built. A full checkpoint exists to drop them |

Each index has its own order, so this works only for a run with one input. A full checkpoint therefore leaves full-grown runs on their own, as compaction does.

## What it gained

`bench checkpoint --full` on 6M files with 40 columns and four cores, on a busy machine. The runs were not alternated, and most had a profiler.

| | s | peak local disk, MiB |
| --- | --- | --- |
| built | 9.35, 9.29 | 124, 123 |
| derived | 7.10, 7.38, 6.99 | 59, 56, 56 |

By proportion that is 90 s at full size, which still misses the target. Merging is now three fifths of the profile and indexes one fifth.
Most of the merge is decoding and encoding tiles again, since one dead row shifts all later ones. No method in it takes over 4%.
