# Two kinds of hole in the log were seen too late

Fixed. Broke K4. Both take a store that loses objects which it has confirmed.

**Found by** the author, while fixing [the lost slot](missing-slot-taken-for-end.md).

**How it showed** In forced races only. In a directory, a follower served an old version for up to a second if two or more
adjacent slots were lost within a second of being written. And a deposed sequencer that resumed from a pause acknowledged one write
if the store had lost its successor's fence; readers then reported `corrupt`.

**Cause** A probe of a directory tried only the name behind the absent slot, and listed the folder once a second. A sequencer
relied on the fence to fail its create.

**Fix** A sequencer reads its marker after every slot, in a directory too. If that is gone, it answers only once a successor's slot shows by its digest that it builds on this one.
A follower has the sequencer's word for the end of the log, or else lists the later slots ([the design](../checking-the-log.md)).

**Test** `LostObjectsTest.aFollowerSeesAWideHoleInADirectoryAtOnce`, `aDeposedSequencerAcknowledgesNothingInThePlaceOfALostFence` and
`norIfTheTakeoverAndTheLossTakeLessThanASecond`, `norIfItsLookBehindTheSlotFails` and `aDeposedSequencerServesNothingFromBeforeAWideHoleInADirectory`.
`norOnARemoteStoreIfTheSuccessorHasYetToWrite` and `aSlotThatIsLostFromTheVeryEndIsMissedByAllOnceItsWitnessHasLooked`.

**Cost of the first fix** On S3, a second round trip for every commit: a GET behind each slot's PUT, which does not hold up the next slot. In a directory, a
listing of up to 4,096 names for each slot, and in each probe. A store that fails right after a create gives `outcome_unknown`, where the write used to be confirmed.
One writer's median commit went from 15.7 to 19.5 ms on a local MinIO, and from 7.7 to 9.2 ms in a directory (one run each, on a loaded machine).

**Tried and failed** Doubting every slot that the successor's first fence does not build on. Ordinary takeovers then gave `outcome_unknown`, so
that rule first held only after a second without a look. A successor that loses a slot writes one more fence at once, so waiting for that tells the two apart. Sharing the readers' GETs of the marker changed when a sequencer stops overlapping slots.

**What is left** Slots that are lost before anything records them, and that no running process has seen, leave no trace.

**Positions** A client that was told of a lost slot now shows it to the coordinator, whose answer is `corrupt`, also once other slots have taken its place
(`PositionsTest.aLostTailFailsTheRequestsOfWhoeverSawItAndNoOthers`).
