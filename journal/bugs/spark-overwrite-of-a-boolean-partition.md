# Spark refused to overwrite a boolean partition, or one named in another letter case

Fixed. Breaks E7.

**Found by** an independent test of the clients and connectors.

**How it showed.** `INSERT OVERWRITE … PARTITION (b = true)` and `REPLACE WHERE DAY = 1` were refused, as if they compared no
partition column with a value.

**Cause.** Spark hands over the name as it was typed. It states the boolean as a predicate, and cannot turn that comparison into a filter.

**Fix.** `PlainPredicates` restates the condition with the table's spelling and plain values.

**Test.** `ReplaceTest.anOverwriteTakesABooleanPartition` and `anOverwriteTakesAColumnInAnyLetterCase`.

**Cost.** None.
