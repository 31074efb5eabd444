# The guards on literals and on a source's order refused right uses

Fixed, and never released.

**Found by** an independent model tester of those fixes.

**How it showed.** `--newest-by` refused `v1.8` beside `v1.9`. A `try_cast` of text with a time of day in it failed, and so did a `WITH` query named `"a.csv"`.

**Cause.** Version numbers were no known form. Any text with a clock counted as a timestamp, and any such name as a file.

**Fix.** Versions of one shape sort. A timestamp must begin with a date, and the names of `WITH` queries are no files.

**Test.** `ExactLiteralsTest.whatOnlyLooksLikeATimeOrAFileIsLeftAlone`, and `ConditionalMergeTest.textThatOnlyTheSourceHasTellsTheNewestRowOnlyInAFormThatSorts`.

**Cost.** None.
