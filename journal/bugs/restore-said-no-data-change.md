# A restore's adds said that they changed no data

Fixed. Listed as operator/08, reads/02 and log/07. Breaks R11.

**Found by** the independent tests of the log, of reads and of the operator's tools.

**How it showed.** A follower that skips actions with `"dataChange":false` saw rows deleted, and never saw them return.

**Cause.** A restore copied each file's row with the flag of the commit that had first added it.

**Fix.** The copy sets the flag.

**Test.** `OneOutcomeTest.aRestoreBringsRowsBackAsChangesOfData`.

**Cost.** None. Restores that are already in the log keep their flags; their `commit` line is right.
