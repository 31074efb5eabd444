# A commit landed twice if its coordinator was paused after checking its age

Fixed. Breaks B4. A gap in the fix of [copy-older-than-its-key](copy-older-than-its-key.md).

**Found by** the independent test of that fix.

**How it showed.** With a `keyRetention` of 3 s, a follower was paused under load. Its writers repeated their commits at the sequencer, and
the files were removed. When it woke, one key was acknowledged as a second version, and its file was live again.

**Cause.** Only the coordinator that took a request checked its age. The sequencer took whatever arrived in its term.

**Fix.** A keyed commit, alteration, restore or opening names the slot as of which its age was checked. A sequencer that does not find the
key, and has forgotten keys after that slot, sends the request back at the moment of decision. The sender catches up, checks the age
again by its own clock, and repeats or refuses it. A create is sent back if the name's keys are full and another create came since. A drop
names its table, so a late copy drops no other.

**Test.** `OneOutcomeTest.soIsOneThatIsHeldUpOnItsWayToTheSequencer`, `aCreateWhoseKeyIsPushedOutOnItsWayToTheSequencerIsRefused` and
`aYoungWriteLandsThoughItsCoordinatorHasNotSeenKeysBeingForgotten`.

**Cost.** A keyed write that meets the forgetting of keys is sent once more, and that forgetting ends its slot. Messages between coordinators gain
a field, which release 0.2 neither sends nor heeds.
