# With a silent store, SIGTERM took 5 s for each table

Fixed. Listed as operator/15. Breaks O7.

**Found by** the independent test of the operator's tools.

**How it showed** A coordinator with 20 tables was still running 60 s after SIGTERM.

**Cause** Tables were handed over one by one, twice, with no deadline.

**Fix** They are handed over side by side, and none is begun later than 5 s after the first.

**Test** `StoreFaultsTest.aSilentStoreDelaysAStopBySecondsHoweverManyTablesThereAre`.

**Cost** A table that is left is taken over when its sequencer refuses the next connection.
