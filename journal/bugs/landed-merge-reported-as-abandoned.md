# A merge that had landed was reported as abandoned

Fixed. Listed as faults/08.

**How it showed** The commit's replies were lost for longer than `keyRetention`. The repeat got `not_found`, and the command exited with 3.

**Cause** A committed merge is remembered only by its key. Other writes are refused as too old; a merge's commit has no such check.

**Fix** In the client, `not_found` after a lost reply is `outcome_unknown`, as it already was between coordinators. That also covers
a table that was dropped meanwhile.

**Of the same kind**, by reading each writing command: a failure other than Ledgerline's own in the cleanup after a merge's commit failed the command, and
is now a warning. An `optimize` whose later batch failed said only that nothing was written, and now names what it has committed.

**Test** `MergeOutcomeTest`, and `OptimizeTest.aRunThatFailsLateSaysWhatItHasCommitted`.

**Cost** A merge that really was abandoned, and whose commit also lost a reply, is reported as unknown.
