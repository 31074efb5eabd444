# A Spark UPDATE with a LIMIT subquery lost some rows and doubled others

Fixed. Listed as clients/11. Breaks E2, B3.

**Found by** the independent test of the clients and connectors.

**How it showed.** On two executors, `UPDATE … WHERE id IN (SELECT … LIMIT 10)` left 1,990 of 2,000 rows, with no error.

**Cause.** Spark plans such a statement as a union of the rows that match and those that do not, and chooses the files with
further copies of the subquery. The copies took different rows.

**Fix.** `FixedSources` runs each part of a subquery once that is not known to be repeatable (`Repeatable`), keeps its rows
on the executors as a local checkpoint, and points all copies at them. `Replanning`, an optimizer rule that the connector
adds to the session, has Spark plan the statement again over those rows. Without that rule the commit is refused. A
correlated part cannot run first: if it may vary, an `UPDATE` is refused, and a `DELETE` runs it once by not narrowing its
files. Scans and tables now have `equals`, so that plain queries share a subquery and use cached frames, as they do for
Parquet.

**Test.** `OneEvaluationTest`, whose source gives other rows in each stage that computes it.

**Cost.** Such a statement is planned twice, and its subquery's rows take executors' memory or disk until it commits. It
fails if an executor that holds them is lost. An `UPDATE` whose correlated subquery has a `LIMIT`, `first` or a sum of floats
is refused.

**Tried and failed.** By reading only: `equals` alone leaves the result to exchange reuse, which is an optimisation and does
not reach the copy that chooses the files.
