# A copy that was held up past `keyRetention` was applied twice

Partly fixed. Listed as record/07 and as 5. Breaks B4.

**Found by** the independent check of the clients' record.

**How it showed.** The last byte of a commit was held up. Its repeat landed, the file was removed, the key expired, and
the first copy then added the file again.

**Cause.** Once a key is forgotten, nothing told an old copy from a new write.

**Fix.** A keyed commit, restore, alteration or opening is refused with `outcome_unknown` once it is older than
`keyRetention`. Its age counts from its first byte, is checked before each delivery to a sequencer, and includes what
the client states in `Ledgerline-Age-Ms`. The Java client states that on every repeat. The script that showed the bug
takes a refusal for "cannot tell", so a copy of it counts a refusal as right if the file stays removed.

**Test.** `OneOutcomeTest.aCopyThatIsHeldUpForLongerThanKeysAreKeptIsRefused`,
`BadRequestsTest.aRepeatThatIsOlderThanKeysAreKeptWritesNothing`. The next test in `OneOutcomeTest` is expected to fail.

**Cost.** A keyed upload must finish within `keyRetention`.

**Tried and failed.** A whole request that waits in a proxy, or in the socket of a paused coordinator, for longer than
`keyRetention` is the same bytes as a new use of an expired key, and still lands. Only a date in the request could tell
them apart. The client's own clock would refuse every write of a machine whose clock is slow; echoing a coordinator's
time is left to try. Creates and drops are still known only for the last 256 of a name.
