# A slot that landed again hid that its log's folder was removed

Fixed. It took a removal by hand, and a second copy of the very last slot that landed afterwards, or an heir that was paused before its fence.

**Found by** seed 10765 of the simulation, in format 4.

**How it showed** A coordinator that had the log in memory found its last slot, took the table over, and acknowledged a commit into a log that had nothing before that slot. Its next audit answered `corrupt`, seconds later.

**Cause** A takeover made sure of the last slot only. The checks beside a write look no further back than the term's own fence, which is new.

**Fix** A term's first audit [comes before its first answer](../proving-by-what-exists.md#fences). An audit also misses the newest root, if that root's own slot is gone too.

At first it listed from the process's last audit on, as later ones do. A model tester found that a former sequencer thus listed its whole time as a follower, and took 6.3 s to take over after 7,500 slots. It now begins at the newest root.

**Test** `TakeoverRacesTest.aLastSlotThatLandsAgainDoesNotHideThatItsFolderWasRemoved` and `norDoesAFenceThatLandsAfterTheRemoval`, and `aFormerSequencerListsNoMoreOfTheLogThanAnyHeir`.

**Cost** One listing in each takeover.
