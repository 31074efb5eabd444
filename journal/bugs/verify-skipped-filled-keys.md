# `verify` called a log sound whose filled keys were damaged

Fixed. Broke the promise that it reads all that retained versions need.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/08`: `verify` passed, and a plan of a tagged version got `corrupt`.

**Cause.** Of the runs that slots name, it tested only those of commits.

**Fix.** It also tests those of filled keys, which no replay may pass over either.

**Test.** `KeyFillTest.verifyReadsFilledKeysThatOnlyEarlierVersionsNeed`.

**Cost.** It reads those runs.
