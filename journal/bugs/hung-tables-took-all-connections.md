# Hung tables took all of the store's connections

Fixed. What remained of record/03.

**Found by** the independent test of the core.

**How it showed.** With 12 hung tables at 1 GiB, or one busy one at 256 MiB, `/health` was 503 for 4 s and a healthy table's commit got `outcome_unknown`.

**Cause.** Connections were divided by class and not by table. A hung table holds 16 calls of the log's class and their hedges. The call that
tells a lost store from a sick table found no place either.

**Fix.** A table's log holds at most twice what is free. Hedges, and tables whose logs have had no answer for 150 ms, stay out of the top
quarter, but for one call of each table. After half a second, the classes of the other tables divide what those leave. The last place is for calls outside all tables.
A silent table's call gives its place back when an attempt times out, and queues for the next like a new one.

**Test.** `IoSchedulingTest.tablesWhoseStoreHangsLeaveConnectionsToTheOthers`. In `soDoDozensThatBeginToHangAtOnce` a hung call is now S3's three attempts, of 5.25 s in all. It was one wait of 5 s, which nothing can interrupt. Its limits are unchanged.

**Cost.** While the whole store is silent, a quarter fewer calls are in flight. Nothing is hedged while three quarters are taken. Dozens of busy tables that begin to hang within the same 150 ms can still take all
places but the last, until their first attempts time out after 750 ms. More tables than places take that long for each wave. A table whose runs hang while its log answers has no share of its own.

**Tried and failed.** Half a second for both, four times what is free, and hedges anywhere: the 12 tables filled the range before they counted as silent.

Keeping the top quarter for each table's first call passed the test that is expected to fail, and 60 tables with 8 calls each. It was left out for two reasons.
130 tables with one call each still took all 128 places, since a healthy table cannot be told from a hung one before its call has a place; a small coordinator has far fewer places.
And by the limits' arithmetic, one table's eight fences would no longer leave together while a small coordinator's foreground is full, which slows an ordinary takeover.
