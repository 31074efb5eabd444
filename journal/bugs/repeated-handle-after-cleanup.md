# A repeated handle was refused once its runs were gone

Fixed. Listed as log/03. Breaks C3.

**Found by** the independent test of the log.

**How it showed.** A committed handle, sent again with its key after cleanup, got `bad_request` and was called damaged.

**Cause.** The runs were checked before the key was looked for.

**Fix.** Whatever refuses a handle, its key is looked for first, and the digest in the handle gives the answer.

**Test.** `OneOutcomeTest.aHandleIsKnownAfterCleanupHasDeletedItsRuns`.

**Cost.** None for a handle that is accepted.
