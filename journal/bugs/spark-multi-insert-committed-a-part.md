# A statement with two `INSERT` clauses committed one and failed

Fixed.

**Found by** a model tester.

**How it showed.** `FROM t INSERT INTO t … INSERT INTO t …` got `conflict`, and the first clause's rows stayed.

**Cause.** Spark commits each clause by itself, and the second conflicted with the first.

**Fix.** Two clauses for one table are refused while the statement is planned. A commit changes one table, so clauses for different tables remain separate commits, as the manual now says.

**Test.** `FailSafeOverwriteTest.noStatementIsCommittedInParts`.

**Cost.** Such statements that did not read their target used to run, and now need `UNION ALL`.
