# A condition lost what followed `//`

Fixed. Listed as reads/07 and reads/06. Breaks R6.

**Found by** the independent test of reads.

**How it showed.** `x = 10 // 2 OR x = 7` planned `x = 10`. A cast's `FORMAT` or precision was ignored, columns named
`int4` needed quotes, and a `NULL` made a long `IN` list too large.

**Cause.** Habits of the SQL parser came through.

**Fix.** `//`, and a cast with a format or arguments, are refused. Keywords with digits can be names, and a `NULL`
counts as a plain value.

**Test.** `ConditionTest`.

**Cost.** None.
