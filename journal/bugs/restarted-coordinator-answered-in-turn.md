# A coordinator that had just started answered nothing for seconds

Fixed. Part of J38. Breaks F1.

**Found by** the author, in stacks that were sampled during the fault check on MinIO.

**How it showed** For 4 to 5 s after its start, nearly all of a coordinator's threads for commits waited for memory to open a table. An heir that asked it for a second opinion took 1.8 s to begin its term, in place of 0.2.

**Cause** At 256 MiB there is room to read one table at a time. Each request that had found its table closed queued for that room, and then checked the log while holding it, although the first had long read the table.
A second opinion waited for the table too.

**Fix** Whoever waits for that room leaves the queue once the table is in memory. A second opinion needs no table.

**Test** In `FailoverTest`, `requestsStopWaitingForRoomToReadATableOnceAnotherHasReadIt` and `aMemberThatHasJustStartedGivesItsOpinionWithoutReadingTheTable`.

**Cost** None known. Different tables are still read in turn at that size.
