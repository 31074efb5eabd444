# A fault during a takeover cost a second silence

Fixed. Listed as record/06, and as 22 among the earlier caveats. Breaks F1.

**Found by** the independent test of the record of requests.

**How it showed** The sequencer froze, and its successor was cut off from the third coordinator amid its fences. The third's
clients waited 3.6 to 3.8 s.

**Cause** The third waited a whole silence for each sequencer, and then for a quiet log, since it reached nobody. By reading, the
same befell the followers of a deaf sequencer that began a new term.

**Fix** Within 3 s of losing a sequencer, a coordinator gives its successor two pings of 250 ms. If both fail and nobody else has
reached the successor, it takes over, once. That still took 2.2 to 3.3 s, since a read's question to the successor came first and
waited its own time. Amid a failover that question now gets 250 ms, and counts as the first ping. Three runs side by side on ten cores
then took 2.4, 2.6 and 2.6 s.

The check showed a case of the same kind. A mute sequencer lasted 4.3 s because the third coordinator had just woken and was no
witness yet. The sequencer before it now serves as the third too.

**Test** `LivenessTest.aSuccessorThatIsCutOffInTurnIsReplacedWithoutASecondWaitAndOnlyOnce`, and in `SuccessionTest`,
`aSuccessorThatIsCutOffInTurnGetsHalfASecondInAll` and `theSequencerBeforeServesAsTheThirdThoughItIsNoWitnessYet`.

**Cost** One ping before the first write that is passed to such a successor. One that answers no ping for half a second loses the
table needlessly.
