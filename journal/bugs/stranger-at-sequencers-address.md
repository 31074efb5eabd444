# A table took no writes while another process answered at its dead sequencer's address

Fixed. Listed as log/04 and record/11. Breaks F1.

**Found by** the independent tests of the log and of the record of requests.

**How it showed** After a crash, a coordinator of another store had the address, or the same coordinator under another spelling.
Every write waited 10 s and got `busy`, without end.

**Cause** A ping tells only that something lives at an address. The answer "not the sequencer" counted as having heard the
sequencer.

**Fix** A process that does not lead the term that it is asked in, on the caller's store, says so. If the log still names that
term, the caller takes over at once. One that refuses the token, cannot read the message or answers like no coordinator is
replaced once the log stands still. Without a write, a follower asks once in each term, after five minutes.

**Test** `OtherStoreTest`, the tests from `aDeadSequencerIsReplacedThoughAnotherStoresCoordinatorHasItsAddress` on.

**Cost** Coordinators of one store with different admin tokens now take a quiet table from each other, with a warning in the log,
where they answered `busy`. A busy table still gives that answer.
