# A commit's found rows, and the tails that tasks stream, were not counted

Fixed. Part of known bug 16. Breaks B1.

**Found by** the author of [an earlier fix](older-versions-held-uncounted-epochs.md), by reading. No process was seen to run out of heap for it.

**How it showed.** A large commit held the rows that it had found, up to two bytes a path, from its search until its end. A merge's tasks and an Iceberg plan's
pages kept their version's unfolded commits alive after the cache had dropped them.

**Cause.** The search gave its reservation back when it returned. Only plans of older versions took a loan, each in full, which hundreds of tasks could not.

**Fix.** The cache lends the found rows of a commit of 32,768 paths or more until it ends. Readers of one copy of a tail share one loan.

**Test.** `LargeCommitMemoryTest`, and the server's `CommitLinesTest.theCommitsThatAReplyHoldsAreCountedUntilItEnds` for the shared loan.

**Cost.** Such a commit keeps its thread while it waits for the log. A tail that is still the newest counts twice while it is streamed.

**Not counted.** The rows that a round of vacuum or the check of a merge's results has found, while that one step runs. They take at most two bytes a path, and a bit for each row searched.
