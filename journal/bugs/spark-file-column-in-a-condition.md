# A Spark MERGE, UPDATE or DELETE fails if its condition names `_file`

Open. Near E2. The statement fails, and commits nothing.

**Found by** an independent test of the connector.

**How it showed.** `DELETE FROM t WHERE _file <> 'x' AND id = 1` fails with Spark's `MISSING_ATTRIBUTES`. Beside a correlated subquery, the tasks fail
with an `ArrayIndexOutOfBoundsException`.

**Cause.** Inferred from the plan in the message. Of the hidden columns, a rewrite asks Spark only for the file's group, so `_file` is missing from the
rows that it tests.

**Test.** `ConnectorTest.aDeleteMayTestTheFileOfARow`, an expected failure.

**Tried and failed.** Nothing was tried. To ask for `_file` too would change the rows and the plan of every rewrite.
