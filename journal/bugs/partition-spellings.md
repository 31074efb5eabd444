# Partition values were accepted in spellings that readers take otherwise

Fixed. Listed as leads-rows/08. Breaks C16 and R3.

**Found by** the independent test of the row commands.

**How it showed.** With an offset in a `timestamp_ntz`, a filter for the value shown found nothing. With `1.0` in an
`integer`, Spark could not read the table.

**Cause.** The planner parsed the text by its own rules, and readers cast the same text by theirs.

**Fix.** Only spellings that they all read alike are accepted.

**Test.** `FittingActionsTest.aPartitionValueThatReadersWouldTakeOtherwiseIsRefused`.

**Cost.** Writers that use such spellings are refused. Stored values stay until their files are committed again.
