# A listing missed the floor, and a sound table was stopped

Fixed, but not proven to be what the tester saw.

**Found by** the author, from an independent model tester's lead.

**How it showed.** Once in 38 minutes of faults on versioned MinIO, a deposed sequencer stopped a sound table for a slot that was "missing or has changed". A takeover followed 13 s later.
The slot was thought to be younger than the retention, which fits the cause below only if cleanup had passed it all the same. Reading the checks showed no other way on a store that answers truly.
In 60,000 reads beside repeated and abandoned PUTs, MinIO never denied an object that it had.

**Cause.** Cleanup created the new floor and then deleted the old one. A listing is no snapshot, and one that runs beside both steps may show neither.
Under constant listings, versioned MinIO gave 15 empty ones in 1,800 such changes, and unversioned MinIO none in 900. The floor then reads as 0, and a slot that cleanup took looks lost.

Vacuum replaces its witnesses in the same way. A coordinator that loaded a table just then could believe that the bucket had been set back.

**Fix.** The floor before the newest stays. With that, MinIO gave no empty listing in 1,800 changes. A witness must go, so a load lists them again before it believes in a set-back.

**Rejected.** Listing the floors twice would cost each table that has none yet a request at every look.

**Test.** `OvertakenListingsTest`.

**Cost.** One more small object for each table. A listing would have to stall inside the server for two whole cleanups to miss both floors.
Milestones are replaced in the same way. A listing that misses them skips one look for lost slots, or waits longer for a confirmation.
