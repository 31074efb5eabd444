# A handle of two runs served a task and then a commit

Fixed. Listed as log/11. Breaks C8.

**Found by** the independent test of the log.

**How it showed.** The second use got a version of its own.

**Cause.** A task merges several runs into a copy, and only the copy was marked as used.

**Fix.** The runs that were handed in are marked, before any copy is made.

**Test.** `OneOutcomeTest.aHandleOfSeveralRunsIsUsedUpByATask`.

**Cost.** One small object for each further run of a result.
