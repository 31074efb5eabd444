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
The Java client, and so the commands and Spark, send both. They go by the coordinator's clock, which every reply states, and ask
`/health` for it before a keyed write to a coordinator that they have not heard yet. The script that showed the bug
takes a refusal for "cannot tell", so a copy of it counts a refusal as right if the file stays removed.

**Test.** `OneOutcomeTest.aCopyThatIsHeldUpForLongerThanKeysAreKeptIsRefused` and `aCreateOrDropWhoseKeyMayHaveBeenPushedOutIsRefused`,
`BadRequestsTest.aCopyThatWaitedWholeForLongerThanKeysAreKeptWritesNothing`, `DoubtTest.aKeyedWriteIsDatedByTheCoordinatorsClockOnceThatIsKnown`.
`OneOutcomeTest.aCopyThatWasHeldUpBeforeAnyCoordinatorSawItIsNotAppliedTwice` is expected to fail.

**Cost.** A keyed upload must finish within `keyRetention`. One more header in every reply and keyed write. One more connection and round trip if a client's first request to a
coordinator is a keyed write, as in a create or a first failover.

**A refusal that was pushed out.** Only the sender judged whether a create's refusal might be among the forgotten ones, so a forwarded copy
that was held up for 256 more refusals and a drop took effect. The sequencer now sends such a create back to be judged again
(`OneOutcomeTest.aCreateWhoseRefusalIsPushedOutOnItsWayToTheSequencerTakesNoEffect`).
The same goes for a drop that names a version which was yet to come (`OneOutcomeTest.norDoesSuchADropOfAVersionThatWasYetToCome`).

**A fast clock.** A client used to date its first write to each coordinator by its own clock, so that write looked younger by as much as the clock was fast
(`DoubtTest.aWriteIsNeverDatedAheadOfTheCoordinatorsClock` and `norIsItsRepeatAtAnotherCoordinator`). Refusing dates that lie ahead would not do:
once a copy has waited for as long as the clock is fast, its date looks right.

**What is left.**

- A request without `Ledgerline-Sent-Ms` that waits whole is the same bytes as a new use of an expired key. No coordinator can tell them apart,
  so there is no fix short of refusing every plain HTTP caller, or of keeping keys for ever.
- If a proxy answers `/health` itself and passes writes on, a client's first write is still dated by its own clock. Refusing to write there would stop ordinary use.
  `DoubtTest.norWhereAProxyAnswersForHealthItself` is expected to fail.
