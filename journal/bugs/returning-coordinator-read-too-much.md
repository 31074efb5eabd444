# A coordinator that came back fetched far more slots than it had missed

Fixed. Part of 23 among the earlier caveats. Breaks F1.

**Found by** the author, by counting the requests to MinIO during the check.

**How it showed** After 5 s of isolation, a coordinator fetched the slots that it had missed three or four times, in 2.5 s. And
two in five of all requests were for old slots of the name that the check drops and creates again. If the next fault left
such a coordinator alone, failover took longer than 3 s.

**Cause** The probe, the watch and waiting writes all read to the log's end side by side. A name whose tables are dropped before
their hundredth version never got a root, so each start and each read of an older version replayed every table that had had it.

**Fix** After a second without sight of the log's end, readings take turns, and the later ones find the slots at hand. A table
with more than 100 slots of earlier tables before it gets a checkpoint within a second of its first commit. That name's share of
the requests fell to under a tenth.

**Test** `SuccessionTest.readingsAfterAnAbsenceFetchWhatWasMissedOnce` and `aProcessThatStartsDoesNotReplayEveryTableThatHasHadTheName`.

**Cost** One more checkpoint for such a table.
