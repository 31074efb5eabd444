# `REPLACE WHERE` took rows outside its condition

Fixed.

**Found by** running jobs that were written for Delta Lake.

**How it showed.** A day's reload held a late row of the day before. A second run doubled it.

**Cause.** The condition only chose what was removed. The manual said so, but people choose an overwrite because it is safe to repeat.

**Fix.** Tasks test each new row, and [the write is refused](../spark-partial-overwrites.md) if the condition is false or null for one.

**Test.** `ReplaceWhereTest`, `PartialOverwriteTest`. They replace the tests of `ReplaceTest` that demanded the old behaviour, or the refusal of what now works.

**Cost.** One test of each row.
