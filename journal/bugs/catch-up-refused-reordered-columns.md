# A Delta catch-up was refused after delta-rs had added a column

Fixed.

**Found by** the independent test of the operator's tools.

**How it showed.** delta-rs added a column to a partitioned table, and moved the partition column while doing so. The second import of the cut-over said that the columns had changed.

**Cause.** Columns were compared by position.

**Fix.** Delta's columns are first put in the table's order, by name, with new ones last. Reordered fields within a struct are still refused.

**Test.** `LogReplayTest.catchingUpMatchesColumnsByName`.

**Cost.** The table's order of columns can differ from Delta's.
