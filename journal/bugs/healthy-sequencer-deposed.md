# A follower took its own absence for the sequencer's

Fixed. Listed as 25 among the earlier caveats. Breaks F1, since each needless takeover stops commits.

**Found by** the author, in the logs of the check on MinIO.

**How it showed** A coordinator came back from isolation, read the 270 slots that it had missed, and deposed their healthy
sequencer 3.5 s after the network was mended.

**Cause** The wait for a quiet log is skipped if the log has stood still during the silence. That was measured on the follower's
own state, which does not move for slots that it may not serve yet. So a log that had just been seen to grow counted as still.
By reading, a second cause: a ping times out at once in a process that wakes from a pause, even if the answer is in its socket.
A third showed in the logs as a sequencer that took its table over from itself every few seconds. A follower waited only 250 ms
for its word, less than a full collection of a small heap, and then deleted its marker. Each new term stopped commits for a second.

**Fix** New slots count as movement whether or not they may be served. A ping whose timeout comes 100 ms late is sent again,
with 250 ms to answer. A follower waits 600 ms for the sequencer's word.

**Test** `SuccessionTest.aFollowerThatWasAwayDoesNotTakeItsOwnAbsenceForAQuietLog`, and
`HttpPeersTest.aProcessThatStoodStillAsksAgainBeforeItBlamesItsPeer`. The 600 ms have no test of their own.

**Cost** Up to 250 ms more before a takeover in each of the first two cases. The first reads after a sequencer freezes wait
350 ms longer. A sequencer that really answers and writes nothing for
a second, in a long collection for instance, is still replaced: nothing tells it from a frozen one.
