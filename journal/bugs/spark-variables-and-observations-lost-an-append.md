# A Spark overwrite from a variable or an observation removed an append

Fixed. Near E4.

**Found by** an independent tester, as a lead.

**How it showed.** A job took rows of a table by `SET VAR`, or by an `Observation` on a `count` or a write. Another writer appended. The job's overwrite from those values removed the new row.

**Cause.** The guard took commands and counts for executions that hand no rows to the program.

**Fix.** An observed plan counts as collected, whatever the action is. A session's variable is a place that can hold a copy, like a folder: it is followed into other variables and files, and ends when the variable is set anew. Spark folds variables in `VALUES` during analysis, so a rule tags that clause before.

**Test.** `CopiesTest.aVariableIsACopyUntilItIsSetAnew`, and the observed trips of `UntracedRowsTest`.

**Cost.** A job that observes its target only for metrics gets the conflicts of one that collects from it. Values that become literals [still pass for new ones](spark-stale-rows-that-pass-for-new.md).
