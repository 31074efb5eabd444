# A Spark UPDATE with a UDF beside a subquery lost and doubled rows

Fixed. Found after the fix of clients/11. Breaks E2.

**Found by** an independent test of the fixes.

**How it showed.** `UPDATE t SET v = 'new' WHERE pick(id) AND id IN (SELECT id FROM keys)`, with a UDF that answers at random,
left 203 rows with 154 of 200 ids.

**Cause.** With a subquery, Spark tests each row once for the rows that change and once for those that stay. `FixedSources`
looked only inside the subqueries, and accepted a UDF in their correlated parts.

**Fix.** Such an `UPDATE` is refused before anything is written, in both forms. A `DELETE` with a UDF in a correlated subquery
no longer runs it a second time to choose the files.

**Test.** `OneEvaluationTest.anUpdateThatWouldAskAUdfTwiceIsRefused`.

**Cost.** A UDF that always answers alike is refused there too, since nothing tells the two apart. `MERGE` does the same job.
Such a `DELETE` rewrites all files that it plans.
