# A queued read served a slot of which its sequencer had not been told

Fixed before any release. Breaks K4.

**Found by** an independent model tester, by reading [the fix of a failover's backlog](backlog-outlasted-its-fault.md). It was shown in a test, not on real processes.

**How it showed.** In a directory, one follower served version 2 before its sequencer had confirmed it. The store then lost that slot, and another follower answered with version 1, not `corrupt`.

**Cause.** A follower's own proof tells the sequencer how far it is about to serve. A read that rested on another's proof took the newest known state, which could lie beyond that.

**Fix.** In a directory, a read rests on another's proof only while the state is the proven one.

**Test.** `LostTailTest.aSlotThatAQueuedReadServedBeforeItsSequencerIsMissedByTheOthers`.

**Cost.** In a directory, a queued read makes its own proof if the table has moved since the last.
