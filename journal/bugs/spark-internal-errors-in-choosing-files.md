# Three ordinary Spark statements failed with INTERNAL_ERROR

Fixed. Listed as clients/16. Breaks E2.

**Found by** the independent test of the clients and connectors.

**How it showed.** A `MERGE` from a view of a frame or from `dropDuplicates`, and a `DELETE` by a `CHAR` column, failed and
wrote nothing.

**Cause.** Spark's copy of the condition, with which it chooses the files, misses rules that it applies to the statement
itself.

**Fix.** The copy of such a source now reads [kept rows](spark-update-with-a-varying-subquery.md). If the condition names a
`CHAR` column, the files are not narrowed.

**Test.** `OneEvaluationTest.aMergeTakesAViewOfAFrameAndAFrameWithoutDuplicates`,
`ExactValuesTest.aCharColumnOfAnEarlierTableIsComparedAsItIsRead`.

**Cost.** A statement whose condition names a `CHAR` column rewrites all files that the rest of its condition leaves.
