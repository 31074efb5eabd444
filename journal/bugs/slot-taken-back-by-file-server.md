# A slot that a file server took back could be served

Fixed. Breaks B9.

**Found by** the simulation, whose outside processes then outlived a power cut.

**How it showed** A process saw a slot whose link was not yet synced. The file server lost the link, and the process went on with
that slot from its cache.

**Cause** The sync of the folder succeeds whether or not the link is still there, and slots are cached as they are read.

**Fix** In a directory, a probe reads its last slot again after the sync. If it is gone or has another term, the process forgets
what it had read ahead, and loads the table again. It does the same when a slot does not follow the one before.

**Test** `LostObjectsTest.aSlotThatAFileServerTakesBackBeforeItIsSyncedIsNotServed`. No real file server was tried, and the
simulation still cuts the power of all processes together.

**Cost** In a directory, one more read for each probe that finds new slots.
