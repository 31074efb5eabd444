# A late fence took a lost one's place, and acknowledged commits vanished

Fixed. Listed as tenures/03. Broke B3, B5, K4 and K16.

**Found by** a model tester, on real processes. The deposed sequencer's part was found by `fences.pml`.

**How it showed** A coordinator was paused before its fence landed. A rival took over, acknowledged versions 2 to 4, and was killed. The store lost its fence. The first woke and acknowledged 2 to 4 again, and `verify` found nothing.

**Cause** The takeover listed the catalog only before its fence, and served reads at once.

**Fix** [It lists again before any answer](../proving-by-what-exists.md#fences), and the table stops with `corrupt`. A rival's root no longer passes for a sign that the same history has gone on.

**Test** `TakeoverRacesTest.aFenceInThePlaceOfALostOneGivesNoAnswer` and the one after it, `fences.pml`, and `ChangedStoreSimulationTest`, which failed at seed 74.

**Cost** Two more listings in a takeover, and reads wait for them. A deposed sequencer takes two listings, a PUT and a GET more for each slot that was in flight.
