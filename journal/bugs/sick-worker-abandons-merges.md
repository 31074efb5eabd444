# A worker with a bad setting abandoned other people's merges

Fixed. Found after the list was made. Breaks W14 and O1.

**Found by** an independent test of the operator's tools.

**How it showed.** With `LEDGERLINE_ROWS_MEMORY=4Gi` on one worker, valid deletes exited with 2.

**Cause.** DuckDB's failure to start counted as a bad request, which a worker takes for a fault of the rows.

**Fix.** It is `internal` and names the setting, so it counts as a setback and the command does the task itself.

**Test.** `EngineTest`.

**Cost.** None known.
