# A checkpoint moved a version's splits

Fixed.

**Found by** following up what the [fix of the order of files](spark-order-changed-with-a-checkpoint.md) had left unchecked.

**How it showed.** Of 12,000 files of one row, 2,993 rows were in both halves of Spark's `randomSplit`, when a checkpoint came between their reads.

**Cause.** Above 10,000 files, Spark's tasks are the coordinator's splits. Those were cut at a sample of every n-th file, in the order of the runs.

**Fix.** Splits are cut at the plan's exact quantiles. The sample only says where to look.

| Option | Why not, or why |
| --- | --- |
| The driver remembers its bounds | Two applications would still differ, and so would one whose cache had dropped them |
| Sample by the paths' hashes | Reads every path. At 60M files there is room for five samples to a split, so their sizes would vary severalfold |
| Merge all planned paths | Reads every path |
| Search for each bound by its rank | Chosen |

A merge's tasks are still cut at the sample, since the merge stores them.

**Test.** `SplitTest.rangesOfASizeDependOnThePlannedPathsAlone`.

**Cost.** A plan of several splits is pruned twice. Cutting 2M files in ten runs into 400 took 84 to 109 ms in place of 23 to 38, warm, in memory and on a busy machine. S3 was not timed.
