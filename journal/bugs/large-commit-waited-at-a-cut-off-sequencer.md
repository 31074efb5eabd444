# A large commit waited at a coordinator that had lost its store

Fixed.

**How it showed.** A sequencer's link to the store went silent. Another took over at once, and small commits waited 1.0 to 1.5 s, but one of 5,000 files waited 12.9 s.

**Cause.** Large bodies and long work are never hedged. The client did ask `/health`, and got 503, but aborted nothing, since a coordinator that is stopping says 503 too and still finishes what it has.

**Fix.** That 503 now says which of the two it is. If the store is lost and another coordinator is up, the client aborts what waits there and repeats it with its key.
Having the coordinator fail those requests itself would also serve other clients, but their threads are inside store calls, and for a lone coordinator a short outage is better waited out.

**Test.** `FailoverTest.andOneThatHasLostItsStore`.
