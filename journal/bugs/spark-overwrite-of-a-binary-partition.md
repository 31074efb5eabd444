# Spark refuses to overwrite a binary partition

Open. Breaks E7. Nothing is written.

**Found by** an independent test of the clients and connectors.

**How it showed.** `REPLACE WHERE c = X'41'` is refused, as if it compared no partition column with a value.

**Cause.** The connector states no binary value in a plan's condition.

**Test.** `ReplaceTest.anOverwriteTakesABinaryPartition`, marked as a known bug.

**Tried and failed.** Not attempted, for lack of time. Such values would also prune scans, which needs tests of its own.
