# A killed CREATE TABLE AS left an empty table that passed for done

Fixed. Breaks E2.

**Found by** a new independent test of the clients and connectors.

**How it showed.** After the driver was killed, the rerun of `CREATE TABLE IF NOT EXISTS … AS` succeeded and left the table
empty. Likewise a second such statement, or a replacement by no rows, succeeded while the first still ran.

**Cause.** Tasks need the table's folder, id and slot to write files, notes and runs, so it is created first. Nothing told it
from a table that is meant to be empty.

**Fix.** The create itself marks the table, by a prefix of its id, so no crash can come between the two and the stored format
stays. Until its first commit, Spark takes such a table for absent. Another `CREATE` fills or replaces it. A query with no rows
ends by putting an ordinary empty table in its place.

**Test.** `NewTableTest`. Two of its tests now append from outside Spark, which no longer sees the table.

**Cost.** `SHOW TABLES` and other clients still see the empty table, and a commit of theirs ends its wait. Of two statements that
create one table at once, one fails, even with `IF NOT EXISTS`. Coordinators of 0.2.0 make no mark.
