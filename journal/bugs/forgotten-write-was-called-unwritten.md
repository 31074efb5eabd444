# A landed write's late repeat was called unwritten

Fixed. Listed as cluster/05. Breaks C19 and C20.

**Found by** an independent model tester.

**How it showed.** After `keyRetention`, a merge's repeated commit got `not_found`, and a commit with an expired `schemaVersion` got `conflict`. Their files were live.

**Cause.** These refusals, and those of a handle or a bad line, came before the check of the request's position.

**Fix.** They go to the [one place](../one-outcome.md) that decides, behind that check. The commit of an unknown merge gets `not_found` only if the table has forgotten no key since that merge was planned.

**Test.** `OneOutcomeTest.noRefusalComesBeforeTheLookAtAForgottenKey`.

**Cost.** The commit of a merge that was abandoned long ago gets `outcome_unknown` too.
