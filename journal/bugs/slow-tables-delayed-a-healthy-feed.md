# Slow tables delayed a healthy table's feed

Fixed. Listed as J44. Breaks R11.

**Found by** an independent tester, once.

**How it showed** Beside 30 slow tables, a healthy table's follower heard of a commit up to 6.5 s late. That run was not repeated; the cause was found by reading, and shown in a test.

**Cause** Looks at followed tables were served in order. Those of under 100 ms shared one thread however many there were, and a healthy table that met one pause then waited behind all the slow ones.

**Fix** The tables whose looks have been quicker go first, and one slow look does not count. Threads are added until a round takes about 100 ms, within the same bound as before.

**Test** `TableLooksTest.aQuickTableDoesNotQueueBehindManySlowOnes`.

**Cost** Many followed tables on a distant store are looked at more often.
