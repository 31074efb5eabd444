# With two coordinators, a mute sequencer was never replaced

Fixed. Listed as record/05, and as 24 among the earlier caveats. Breaks F1.

**Found by** the independent test of the record of requests.

**How it showed** All that the sequencer sent to its peer was lost while commits kept reaching it. The peer answered `busy` for
all of 40 s.

**Cause** A sequencer whose log moves was deposed only by a coordinator that reached a third. With two, neither could tell whose
fault it was.

**Fix** A follower that hears nothing sends the sequencer a complaint. If that arrives, and the sequencer reaches neither the
follower nor any other coordinator, it resigns and leaves the table alone for 2 s (`Failover.onComplaint`). The script's commit was then
acknowledged after 2.1 s, at a load average of 97 on 32 cores.

**Test** `LivenessTest.ofTwoCoordinatorsASequencerThatHearsButIsNotHeardGivesTheTableUp` and
`aSequencerThatReachesWhoeverComplainsKeepsTheTable`. The simulation delivers complaints too.

**Cost** A refusal for want of a sequencer can come a second later. Where nothing passes either way between two coordinators, the
one that works keeps the table, and the other sends its clients there as before.
