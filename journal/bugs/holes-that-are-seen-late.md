# Two kinds of hole in the log were seen too late

Fixed, except for two rests. Breaks K4. Both take a store that loses objects which it has confirmed.

**Found by** the author, while fixing [the lost slot](missing-slot-taken-for-end.md).

**How it showed** In forced races only. In a directory, a follower served an old version for up to a second if two or more
adjacent slots were lost within a second of being written. And a deposed sequencer that resumed from a pause acknowledged one write
if the store had lost its successor's fence; readers then reported `corrupt`.

**Cause** A probe of a directory tried only the name behind the absent slot, and listed the folder once a second. A sequencer
relied on the fence to fail its create.

**Fix** Every probe lists the later slots, also a sequencer's, which may have been deposed. A sequencer looks behind every slot before it answers: on S3 at its marker, and in a
directory, or if the marker is gone, with a listing. If what follows went on from another slot, the answer is `outcome_unknown`.
A look that fails confirms nothing: it is repeated for 2 s, like a failed create.

**Test** `LostObjectsTest.aFollowerSeesAWideHoleInADirectoryAtOnce`, `aDeposedSequencerAcknowledgesNothingInThePlaceOfALostFence` and
`norIfTheTakeoverAndTheLossTakeLessThanASecond`, `norIfItsLookBehindTheSlotFails` and `aDeposedSequencerServesNothingFromBeforeAWideHoleInADirectory`.
`norOnARemoteStoreIfTheSuccessorHasYetToWrite` and `aSlotThatIsLostFromTheVeryEndIsMissed` are expected to fail.

**Cost** On S3, a second round trip for every commit: a GET behind each slot's PUT, which does not hold up the next slot. In a directory, a
listing of up to 4,096 names for each slot, and in each probe. A store that fails right after a create gives `outcome_unknown`, where the write used to be confirmed.
One writer's median commit went from 15.7 to 19.5 ms on a local MinIO, and from 7.7 to 9.2 ms in a directory (one run each, on a loaded machine).

**Tried and failed** Doubting every slot that the successor's first fence does not build on. Ordinary takeovers then gave `outcome_unknown`, so
that rule holds only after a second without a look. Sharing the readers' GETs of the marker changed when a sequencer stops overlapping slots.

**What is left** Slots that are lost before anything records them leave no trace, so that has no fix. On S3, within a second of the last look, a slot
in the place of a lost fence is still confirmed if it makes no version, or the successor has yet to write. The store then holds the same objects as after
an ordinary takeover that the slot has beaten.

**Positions** A client that was told of a lost slot now shows it to the coordinator, whose answer is `corrupt`, also once other slots have taken its place
(`PositionsTest.aLostTailFailsTheRequestsOfWhoeverSawItAndNoOthers`).
