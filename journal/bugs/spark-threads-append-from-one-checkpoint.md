# Threads that appended from one Spark checkpoint conflicted with each other

Fixed. Caused by [the check of such appends](spark-append-forgets-what-a-checkpoint-read.md). Breaks E3.

**Found by** the independent test of that fix.

**How it showed.** Four threads appended rows from one checkpoint of the table, and nobody else wrote. 6 of 40 appends got `conflict`.

**Cause.** An append moved its read past its application's commits, and another thread committed before its own commit arrived.

**Fix.** Such an append works out its read and commits while no other commit of the application to that table is under way.

**Test.** `ReadsOfTheTargetTest.threadsThatAppendFromOneCheckpointPassEachOther`.

**Cost.** The application's other commits to the table wait for that one request. Files are still written in parallel.
