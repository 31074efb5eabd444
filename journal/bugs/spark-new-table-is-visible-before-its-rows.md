# A killed CREATE TABLE AS leaves an empty table

Open. Breaks E2.

**Found by** a new independent test of the clients and connectors.

**How it showed.** After the driver was killed, the rerun of `CREATE TABLE IF NOT EXISTS … AS` succeeded and left the table
empty. Likewise a second such statement, or a replacement by no rows, succeeds while the first still runs.

**Cause.** Tasks need the table's folder, id and slot to write files, notes and runs, so it is created first.

**Test.** `NewTableTest.aRerunFillsATableWhoseDriverWasKilled`, marked as a known bug.

**Tried and failed.** Not attempted. It needs a table that is created together with its first commit, which the log does not
offer. Running the query before the table is created would only narrow the window.
