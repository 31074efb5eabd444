# Idle tables' upkeep waited for a dead sequencer

Fixed.

**Found by** the author. No run of it is recorded.

**How it showed** After all coordinators had died, and others had started at new addresses, the upkeep of an idle table could wait about nine minutes.

**Cause** An unknown sequencer that had committed in the last five minutes was taken to be at work behind a partition, and the tries grew ever further apart.

**Fix** It is spared only if it has also committed since this process began.

**Test** `ManyTablesTest.upkeepThatIsDueDoesNotWaitForASequencerThatDiedBeforeThisProcessBegan`.

**Cost** A coordinator that starts behind a partition may take an idle table once without need.
