# A Spark stream through Iceberg overwrote a committed file

Fixed. Listed as writers/10, and half of writers/05. Breaks E21 and B3.

**Found by** an independent model tester.

**How it showed.** A batch landed and its reply was lost. The job's next run wrote other rows to the same path, and only then saw that it had nothing to commit.

**Cause.** Spark names a file by partition, task, query and batch, all of which a new process repeats. Every load gave the same `write.data.path`.

**Fix.** Each load gives a folder of its own. One for each version would not do, since the first commit may still be on its way when the job loads again.
A batch that a restore undid now lands again too, under new paths. PyIceberg's names are random, so it keeps the one folder.

**Test.** `SparkAppendTest.noTwoLoadsShareAFolderSinceAStreamThatStartsAgainRepeatsItsFileNames`.

**Cost.** Paths are 28 characters longer, and sort by age before partition. A directory store gets up to a folder for each commit.
