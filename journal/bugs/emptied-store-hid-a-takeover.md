# After a store was emptied, a takeover cut acknowledged commits off

Fixed. Listed as tenures/01. Broke B3, F3 and TN1.

**Found by** a model tester, on real processes.

**How it showed** A store was emptied under a coordinator whose tenure had a record. A command took the next table over, and the coordinator went on acknowledging. The table was then `corrupt`, and a recovery gave up three to six versions.

**Cause** The coordinator looked for record 1, while the command wrote record 0. Likewise a successor that remembered a tenure as ended wrote no record.
By reading, a look could also skip its request, since it read a flag twice.

**Fix** [No remembered record counts](../proving-by-what-exists.md). The flag is read once.

**Test** `TenureTest.aProcessSeesTheEndOfATermThoughItRemembersRecordsThatAreGone` and the two after it, and `setback.pml`. `ChangedStoreSimulationTest` failed in 5 of its 40 seeds.

**Cost** Two more GETs in a look at a tenure that has records, and a listing before a term is ended.
