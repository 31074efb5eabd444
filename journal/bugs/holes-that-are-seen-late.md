# Two kinds of hole in the log were seen too late

Partly fixed. Breaks K4. Both take a store that loses objects which it has confirmed.

**Found by** the author, while fixing [the lost slot](missing-slot-taken-for-end.md).

**How it showed** In forced races only. In a directory, a follower served an old version for up to a second if two or more
adjacent slots were lost within a second of being written. And a deposed sequencer that resumed from a pause acknowledged one write
if the store had lost its successor's fence; readers then reported `corrupt`.

**Cause** A probe of a directory tried only the name behind the absent slot, and listed the folder once a second. A sequencer
relied on the fence to fail its create.

**Fix** A follower lists the later slots at every probe. A sequencer looks behind its slot before it answers: in a directory at the next
name, and anywhere with a listing if it has neither seen its marker nor listed the log for a second. Unless what follows builds on its slot,
the answer is `outcome_unknown`.

**Test** `LostObjectsTest.aFollowerSeesAWideHoleInADirectoryAtOnce` and `aDeposedSequencerAcknowledgesNothingInThePlaceOfALostFence`.
`norIfTheTakeoverAndTheLossTakeLessThanASecond` is expected to fail.

**Cost** In a directory, a listing of up to 4,096 names in each probe of a follower, and two small reads for each slot, with a listing at most once
a second. On S3, two more requests for a slot only if the marker has not been seen for a second. A write that a takeover overtakes then
gets `outcome_unknown` more often, and its repeat finds the answer.

**What is left** The takeover and the loss both fall within a second of the sequencer's last look: on S3 of its fence, in a directory of
that and the next slot. Closing this takes a listing for every commit, which on S3 is a second round trip.
