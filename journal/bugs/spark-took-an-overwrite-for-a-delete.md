# Spark took an overwrite for a delete, and doubled a key

Fixed. It came with [another fix](spark-stream-took-revived-rows-for-new.md), and was never released.

**Found by** an independent model tester of fixes.

**How it showed.** A job collected the keys 1, 3 and 9. Another writer overwrote them with 1 and 5. The job appended 5, which it had found absent, and got no conflict.

**Cause.** `Deletions` went only by counts and bounds, and fewer rows within the old bounds look like a delete.

**Fix.** A rewrite with the label `overwrite`, `merge`, `update` or `restore` is never taken for a delete. A label can make the check stricter, but not weaker.

**Test.** `KeptListsTest.norAfterAnothersOverwriteThatBringsItWithinTheOldBounds`.

**Cost.** A delete under one of those labels stops such an append, as it did in 0.3.
