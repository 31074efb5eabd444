# A failed CREATE TABLE AS dropped another writer's commit

Fixed. Listed as clients/05. Breaks B3.

**Found by** the independent test of the clients and connectors.

**How it showed.** An append was acknowledged while the request to drop the failed table was under way, and went with the
table.

**Cause.** The connector looked whether the table was at version 0, and then dropped it with no condition. A failed `import`
did the same.

**Fix.** A drop can state a version (`DELETE T?version=N`, `TableClient.dropAt`), which the sequencer tests as it decides the
drop. Both use it.

**Test.** `NewTableTest.itIsDroppedAfterAFailureOnlyIfTheLogHasNoCommitForIt`.
The script that showed it was replaced by a copy whose proxy knows the drop by its path alone, since it now has a query.

**Cost.** One optional field in a request between coordinators. Nothing stored changes.
