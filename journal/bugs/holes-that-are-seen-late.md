# Two kinds of hole in the log are seen too late

Open. Breaks K4. Both take a store that loses objects which it has confirmed.

**Found by** the author, while fixing [the lost slot](missing-slot-taken-for-end.md).

**How it showed** In forced races only. In a directory, a follower serves an old version for up to a second if two or more
adjacent slots are lost within a second of being written. And a deposed sequencer that resumes from a pause acknowledges one write
if the store has lost its successor's fence; readers then report `corrupt`.

**Cause** A probe of a directory tries only the name behind the absent slot, and lists the folder once a second. A sequencer
relies on the fence to fail its create.

**Test** `LostObjectsTest.aFollowerSeesAWideHoleInADirectoryAtOnce` and
`aDeposedSequencerAcknowledgesNothingInThePlaceOfALostFence`, both expected to fail.

**What is left** Neither fix was built. The first needs a listing of up to 4,096 names in every probe. The second needs a look
behind each slot after it is written and before it is acknowledged, which on S3 is a second round trip for every commit.
