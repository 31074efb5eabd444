# A Spark MERGE, UPDATE or DELETE fails if its condition names `_file`

Fixed. Near E2. The statement failed, and committed nothing.

**Found by** an independent test of the connector.

**How it showed.** `DELETE FROM t WHERE _file <> 'x' AND id = 1` fails with Spark's `MISSING_ATTRIBUTES`. Beside a correlated subquery, the tasks fail
with an `ArrayIndexOutOfBoundsException`.

**Cause.** Inferred from the plan in the message. Of the hidden columns, a rewrite asks Spark only for the file's group, so `_file` is missing from the
rows that it tests.

**Fix.** A rewrite asks for `_file` too. If the statement has a subquery, Spark leaves that column in the rows that it writes, so the writer drops it. In a `MERGE`'s `ON`,
Spark forgets to mark it as an outer reference when it chooses the files, which `HiddenMergeKeys` makes up for.

**Test.** `WholeFilesTest.aRewriteMayTestTheFileOfARow`.

**Cost.** Not timed: the path travels with each row of every rewrite.
