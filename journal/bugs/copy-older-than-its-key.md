# A copy that was held up past `keyRetention` was applied twice

Fixed for the project's clients. Listed as record/07 and as 5. Breaks B4.

**Found by** the independent check of the clients' record.

**How it showed.** The last byte of a commit was held up. Its repeat landed, the file was removed, the key expired, and
the first copy then added the file again. So did a whole request that waited in a proxy or at a paused coordinator, and a
create or drop after 256 others.

**Cause.** Once a key is forgotten, nothing told an old copy from a new write.

**Fix.** A keyed commit, restore, alteration or opening is refused with `outcome_unknown` once it is older than
`keyRetention`, and a create or drop once the name's 256 keys may not reach back to when it was sent. Its age is checked before each
delivery to a sequencer. It counts from the first byte, or from the time in `Ledgerline-Sent-Ms`, plus a repeat's `Ledgerline-Age-Ms`.
The Java client, and so the commands and Spark, send both. They go by the coordinator's clock, which every reply states, and by their own
only until the first reply. So a wrong clock costs one repeat, and a right one no request. The script that showed the bug
takes a refusal for "cannot tell", so a copy of it counts a refusal as right if the file stays removed.

**Test.** `OneOutcomeTest.aCopyThatIsHeldUpForLongerThanKeysAreKeptIsRefused` and `aCreateOrDropWhoseKeyMayHaveBeenPushedOutIsRefused`,
`BadRequestsTest.aCopyThatWaitedWholeForLongerThanKeysAreKeptWritesNothing`, `DoubtTest.aKeyedWriteIsDatedByTheCoordinatorsClockOnceThatIsKnown`.
`OneOutcomeTest.aCopyThatWasHeldUpBeforeAnyCoordinatorSawItIsNotAppliedTwice` is expected to fail.

**Cost.** A keyed upload must finish within `keyRetention`. One more header in every reply and keyed write.

**What is left.** A request without `Ledgerline-Sent-Ms` that waits whole is the same bytes as a new use of an expired key, and still
lands. Requiring the header would refuse every plain HTTP caller. And if a client's clock is fast, its first request to a coordinator looks younger by that much.
