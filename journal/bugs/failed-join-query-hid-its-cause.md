# A query that failed beside a side that was read early named an internal table

Fixed.

**Found by** a model tester (`python/09`).

**How it showed.** A bad cast beside `IN (SELECT …)` gave "Table with name ledgerline$3 does not exist". A value of 38 digits in a subquery failed a sound query.

**Cause.** To learn the cause, the query ran again after a rollback, which had dropped the kept rows. The added `IN` could itself overflow.

**Fix.** The cause is learned from the query as it was written, in a new engine. If the restated query fails before its first row, the written one runs in its place.

**Test.** `JoinKeysTest.aFailureBesideASideThatWasReadEarlyNamesItsCause`, and the case with 38 digits.

**Cost.** A query that fails beside such a join runs up to four times until its failure.
