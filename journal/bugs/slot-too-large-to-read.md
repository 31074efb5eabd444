# Concurrent alterations of a wide table made a slot that nobody could read

Fixed. Listed as log/10. Breaks B3.

**Found by** the independent test of the log.

**How it showed** 90 simultaneous `PATCH`es of a table with a 2 MiB schema were acknowledged in one slot of 119 MiB. After a
restart the table was `corrupt`.

**Cause** Only a commit's inline runs counted towards the end of a slot, and writers had no limit, while readers refuse more than
64 MiB.

**Fix** A draft counts the encoded size of every entry, and refuses alone a write that would take it past the limit.
`Envelope.seal` refuses any object that a store would not read. A larger slot that is already stored is checked and decoded in
pieces, with its definitions sharing their columns.

**Test** `ReadBackTest.largeDefinitionsThatWaitTogetherGetASlotEach`, `noObjectIsMadeThatIsTooLargeToRead` and
`anOversizedSlotOfAnEarlierReleaseIsRead`.

**Cost** The sequencer encodes and decodes each entry once more, in its turn. An oversized slot is read twice and never cached,
and `inspect` does not print it. No format change.

**Tried and failed** At first such a table opened again only in a directory. On S3 the SDK wraps the refusal twice, so it came
out as `busy`. `S3StoreTest.anObjectThatIsTooLargeToReadWholeIsNotTakenForTroubleWithTheStore` shows that.
