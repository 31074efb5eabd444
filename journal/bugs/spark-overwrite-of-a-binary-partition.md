# Spark refused to overwrite a binary partition

Fixed. Breaks E7.

**Found by** an independent test of the clients and connectors.

**How it showed.** `REPLACE WHERE c = X'41'` was refused, as if it compared no partition column with a value.

**Cause.** The connector stated no binary value in a plan's condition.

**Fix.** It states them for partition columns, whose values are exact, so they prune scans too. Bounds of other binary columns have no agreed
spelling, and still prune nothing.

**Test.** `ReplaceTest.anOverwriteTakesABinaryPartition` and `ConditionsAsInSparkTest.binaryPartitionsAreReadAndOverwrittenByTheirBytes`.

**Cost.** None.
