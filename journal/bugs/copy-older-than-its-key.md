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

**A refusal that was pushed out.** Only the sender judged whether a create's refusal might be among the forgotten ones, so a forwarded copy
that was held up for 256 more refusals and a drop took effect. The sequencer now sends such a create back to be judged again
(`OneOutcomeTest.aCreateWhoseRefusalIsPushedOutOnItsWayToTheSequencerTakesNoEffect`).

**What is left.**

- A request without `Ledgerline-Sent-Ms` that waits whole is the same bytes as a new use of an expired key. No coordinator can tell them apart,
  so there is no fix short of refusing every plain HTTP caller, or of keeping keys for ever.
- If a client's clock is fast, its first request to a coordinator looks younger by that much. This has a fix, which was not built: asking
  each coordinator for its time before the first keyed write, at the cost of a round trip in every short command and first failover.
  `DoubtTest.aWriteIsNeverDatedAheadOfTheCoordinatorsClock` is expected to fail.
- A forwarded drop that names a version which is yet to come can land after a copy of it was refused, if 256 more refusals and exactly that
  version come while it is held up. The fix, not built, is a new field in the call between coordinators.
  `OneOutcomeTest.norDoesSuchADropOfAVersionThatWasYetToCome` is expected to fail.
