# CREATE TABLE AS added its rows to those of a replacement

Fixed. Breaks E2, E4.

**Found by** a new independent test of the clients and connectors.

**How it showed.** A `CREATE OR REPLACE` ran while the new table was being filled. Both succeeded, and the table had the rows
of both.

**Cause.** The first rows were committed as a blind append.

**Fix.** They state that they have read version 0, so a replacement conflicts with them and an append does not.

**Test.** `NewTableTest.itsRowsJoinAnAppendButNotAReplacement`.

**Cost.** None.
