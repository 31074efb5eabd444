# A slot that lands again can hide that its log's folder was removed

Open. It takes a removal by hand, and a second copy of the very last slot that lands afterwards. Whether 0.4.0 has it was not tried.

**Found by** seed 10765 of the simulation, in format 4.

**How it shows** A coordinator that has the log in memory finds its last slot, takes the table over, and acknowledges a commit into a log that has nothing before that slot. Its next audit answers `corrupt`, and background work makes one every few seconds.
A forced test shows it in both formats on a remote store, and in format 4 in a directory.

**Cause** A takeover makes sure of the last slot. The checks beside a write look no further back than the term's own fence, which is new. Only an audit lists the earlier slots.

**A fix**, not built, would have a takeover also look for the last term's fence, beside its other requests.

**Test** `TakeoverRacesTest.aLastSlotThatLandsAgainDoesNotHideThatItsFolderWasRemoved` is expected to fail.
