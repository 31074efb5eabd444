# A copy that was held up past `keyRetention` was applied twice

Fixed. Listed as admin/23 and J12. Breaks B4.

**Found by** the independent check of the clients' record.

**How it showed.** The last byte of a commit was held up. Its repeat landed, the file was removed, the key expired, and
the first copy then added the file again. So did a whole request that waited in a proxy or at a paused coordinator.

**Cause.** Once a key is forgotten, nothing told an old copy from a new write.

**First fix.** A keyed write is refused with `outcome_unknown` once it is older than `keyRetention`. Its age counts from the first byte, or from
`Ledgerline-Sent-Ms` plus a repeat's `Ledgerline-Age-Ms`. That stays for callers that send no position. The Java client had to learn each coordinator's
clock first, since a fast clock makes a write look younger, and a proxy that answered `/health` itself defeated that.

**Fix.** The client states the [position](../late-copies.md#positions) that it had seen when it sent the first copy, and the table knows the newest
slot whose key it has forgotten. No clock takes part. The keys of creates and drops are kept for good.

**Test.** `PositionsTest` in `core` and `server`, `PositionTest` in `client`, and half of the keyed writes of `SimulationTest`. For the time headers,
`OneOutcomeTest.aCopyThatIsHeldUpForLongerThanKeysAreKeptIsRefused` and `BadRequestsTest.aCopyThatWaitedWholeForLongerThanKeysAreKeptWritesNothing`.

**Cost.** One header each way. One `GET` before a client's first keyed write to a table, unless it has read the table, and after a long pause.

**Without a position or an age,** a held copy is the same bytes as a new write. So the receipt of such a commit, restore or alteration, or of its refusal,
moves to a run that never expires (`LastingKeys`). It lies under the key and the body's checksum together, so the key can still be used again with other actions.
Only such requests look into those runs. Each costs about 40 bytes in the store for good. `OneOutcomeTest.anUndatedCopyGetsItsFirstAnswerHoweverLateItIs` shows it.
Refusing these requests would have broken every plain HTTP writer. A merge's opening is not kept so: a late copy opens a merge, which makes no version until somebody commits it.
