# The catalog kept a lost table's last commits past an erasure

**Found by** a model tester. A table's folder was lost, and `recover --replace` brought the table back. After `erase` had exited with 0, the catalog still had the copies of the old log's last slots, with the customer's address as a bound.

**Cause** Only a log's later slots displace its copies, and the erasure cleared only those of the present log.

**Fix** For each earlier table of the name that has ended and whose log is gone, the erasure puts a milestone in the place of each copy (`EndedCopies`). Deleting alone would forget that log's last version, and let a folder that is put back without its last slots pass for whole.
While the old log is there, its copies may be needed to recover it, so they stay, and the output says to erase again once the folder is deleted. A table that was renamed has not ended, and keeps its copies even if its folder is lost.

**Cost** An erasure reads the name's catalog records, and lists up to two folders for each earlier table.

**Tests** `ErasureAfterRecoveryTest.theLastCommitsOfALostTableGoFromTheCatalog`, and the two after it.
