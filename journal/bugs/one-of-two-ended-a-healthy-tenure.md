# One of two coordinators ended its healthy peer's tenure

Fixed.

**Found by** a model reviewer's reading, and then shown in simulated time.

**How it showed** Two coordinators were cut apart. One took an idle table, and every busy table of the other needed a new fence.

**Cause** A process counted as alone only if it missed several others.

**Fix** One of two [is no majority](../failover-by-majority.md). It takes only a table that it must write, and ends a tenure only once the store shows the other silent.

**Test** `PartitionsTest.twoThatAreCutApartKeepWhatTheyHave`, with `aLoneSurvivorServesAndEndsTheTenureOnceTheStoreShowsItsProcessSilent` as the control.

**Cost** When one of two dies, tables that nobody writes wait 3 s longer for a sequencer.
