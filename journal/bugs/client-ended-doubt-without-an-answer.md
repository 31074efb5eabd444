# The client said "nothing was written" without a coordinator's word

Fixed. Listed as clients/02, and the client's part of leads-store/09 and leads-store/01. Breaks C4.

**Found by** the independent test of the clients.

**How it showed.** A commit landed and its reply was lost. The repeat could not read its source, or a proxy answered 400
or 404 itself, and the caller got an error that means that nothing was written.

**Cause.** Each path out of a call decided for itself whether the write was in doubt, and a proxy's status was mapped to
the coordinator's code of that number.

**Fix.** One place decides. Once a write may have arrived, whatever ends the call, other than a coordinator's own
answer, becomes `outcome_unknown` with the key. A status that is not a coordinator's is never `not_found`, `conflict` or
`corrupt`, and is tried again if a coordinator has answered before.

**Test.** `DoubtTest`, the tests of a failing source, a proxy's status and a stray status.

**Cost.** A write that a proxy refuses, as for its size, ends as `outcome_unknown`.
