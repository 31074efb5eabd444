# `JOIN … USING` lost rows if the column's types differed

Fixed.

**Found by** a model tester (`python/01`).

**How it showed.** A timestamp was joined with dates, and `WHERE slot < '2026-12-03 12:00:00'` gave one row of two. A sample of a join held only rows that passed the filter.

**Cause.** The small side was read early, under every term whose columns it had. But a bare name that `USING` has merged means the left side's column, in its type. A sample is drawn before `WHERE`.

**Fix.** No term or value with a merged bare name is used for the early read, and none below a sample. In a chain of `USING`, only the table whose column the name means is matched.

**Test.** `JoinKeysTest`, with the seeded `joinsOfColumnsOfOtherTypesGiveTheRowsThatPlainTablesDo`.

**Cost.** A filter on the bare key no longer narrows the early read, so a side of over 100,000 rows may no longer prune. A qualified name does.
