# `query` could not read a partition whose year has a plus

Fixed. Not listed before. Breaks C16.

**Found by** the independent test of the fixes to partition values.

**How it showed.** `+12026-12-01`, as ISO 8601 and Spark spell it, was committed, and `query` then failed on the table.

**Cause.** DuckDB refuses the plus.

**Fix.** It is dropped before the cast.

**Test.** `QueryTest.aPartitionsYearMayHaveAPlus`.

**Cost.** None.
