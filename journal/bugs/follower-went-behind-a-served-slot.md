# A follower served less than another had, after a slot in flight was lost

Fixed. Broke K4.

**Found by** `LostSlotsSimulationTest`, whose seed 9 got there once commits waited for milestones.

**How it showed.** In a directory, a follower served version 7 while the sequencer was still syncing its slot. The store lost the slot. Another follower took the
sequencer's word for the end of the log, and served version 6.

**Cause.** That word spares a reader from asking the other coordinators, but the sequencer did not know what they had served.

**Fix.** A follower that finds more than the word tells the sequencer before it answers, and the word covers that slot from then on.

**Test.** `LostTailTest.aSlotThatOneFollowerServedBeforeItsSequencerIsMissedByTheOthers`, and that seed.

**Cost.** In a directory, one more call to the sequencer for a read that a commit overtakes.
