# Spark dropped the options on the name of a WITH query

Fixed.

**Found by** an independent model tester of fixes.

**How it showed.** `WITH c AS (TABLE t) SELECT * FROM c WITH (versionAsOf = 1)` gave the newest rows, and `readChangeFeed` gave the whole table.

**Cause.** Spark replaces such names before any extension's rule runs, and keeps none of their options.

**Fix.** `WithQueryOptions` parses the statement's text again, and refuses them as on a view.

**Test.** `StatedOptionsTest.noOptionOfAReadIsDropped`.

**Cost.** A statement that reads a Ledgerline table and has the word `WITH` twice is parsed again.
