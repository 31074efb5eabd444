# A fault during a takeover cost a second silence

Fixed, with little margin. Listed as record/06, and as 22 among the earlier caveats. Breaks F1.

**Found by** the independent test of the record of requests.

**How it showed** The sequencer froze, and its successor was cut off from the third coordinator amid its fences. The third's
clients waited 3.6 to 3.8 s.

**Cause** The third waited a whole silence for each sequencer, and then for a quiet log, since it reached nobody. By reading, the
same befell the followers of a deaf sequencer that began a new term.

**Fix** Within 3 s of losing a sequencer, a coordinator gives its successor two pings of 250 ms. If both fail and nobody else has
reached the successor, it takes over, once. The script then measured 2.8, 3.1 and 2.6 s, at load averages of 27, 31 and 45 on 32
cores. Since one was over 3 s, the promises keep this exception.

**Test** `LivenessTest.aSuccessorThatIsCutOffInTurnIsReplacedWithoutASecondWaitAndOnlyOnce`.

**Cost** One ping before the first write that is passed to such a successor. One that answers no ping for half a second loses the
table needlessly.
