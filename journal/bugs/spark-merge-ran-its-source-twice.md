# A Spark MERGE inserted keys that the table had

Fixed. Listed as clients/03. Breaks E2, E3.

**Found by** the independent test of the clients and connectors.

**How it showed.** Upserts from a `LIMIT`, a sample or a changing JDBC table left some keys twice.

**Cause.** Spark ran the source once to choose the files and again for the join. A key that only the second run gave lay in a
file that was not read.

**Fix.** The source [runs once](spark-update-with-a-varying-subquery.md), unless it is made of Ledgerline tables and
constants by steps that are known to repeat.

**Test.** `OneEvaluationTest.aSourceThatVariesChangesItsRowsOnceAndOnlyTheirFile`.

**Cost.** Any other source, files included, is kept on the executors with all its columns until the commit. The merge fails
if one of them is lost.

**Tried and failed.** By reading only: not narrowing is also right, but would rewrite the whole table for each batch of a
stream.
