# A coordinator on a copy of a store wrote to the original

Fixed. Listed as operator/04 and record/10. Breaks B3, R2 and O6.

**Found by** the independent tests of the operator's tools and of the record of requests.

**How it showed** A commit and a drop at a coordinator on a snapshot were acknowledged, left the snapshot as it was, and changed
and dropped the original's table.

**Cause** The copy's log names the original's sequencer and term, and no call between coordinators said which store it meant. On
S3 a follower of the copy could take the original's slots in the same way.

**Fix** Before its first call in a term, a coordinator creates an object under `witnesses/` with a random name, and sends that
name with each call. The sequencer serves it only if it finds the object in its own store (`StoreProof`). Otherwise it disowns the
call, and the caller takes its own table over. Locations are never compared, so two mount points of one store form one cluster.

**Test** `OtherStoreTest.aCopyOfAStoreAndItsOriginalGoTheirOwnWays`.

**Cost** One small write and one look-up for each follower, table and term; cleanup deletes the objects of ended terms. The calls
between coordinators have changed: during an upgrade, an old coordinator answers `busy` to writes for tables that a new one
sequences, and a new one takes a table from an old one once its log stands still. No format change.
