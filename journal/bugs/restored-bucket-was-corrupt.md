# A point in time within the retention gave a table that stayed `corrupt`

Fixed. Listed as operator/02. Breaks O6.

**Found by** the independent test of the operator's tools. The author found the case of late checkpoints by reading.

**How it showed.** After a versioned bucket was set back, history, changes, reads by time, `verify` and cleanup all failed for good on a missing slot.

**Cause.** The restored log announces the floor of its time, but cleanup had since deleted the expired slots above that floor, and every search starts at the floor. Cleanup could also choose as the floor a root that was written long after its version, which a point in between does not have.

**Fix.** When a slot is missing, `LogStart` looks for where the log really begins: the next root, if the version after it has expired, or the oldest root, if only fences are left before it. Reads and `verify` then take that root for the floor, without writing, and the next cleanup announces one. So tables that were hit heal when they are read. Any other missing slot is still `corrupt`. A root becomes the floor only if the log records a checkpoint at or after it before the oldest retained version.

**Test.** `PointInTimeTest`.

**Cost.** No storage, since everything that a point within the retention needs was already kept. Cleanup reads the slots between a root and its entry in the log. A retention that is shortened also shortens how far back a point may lie.

**Tried and failed.** Deleting versions only a retention after a plain delete was considered and not built: it doubles the log's storage, and does not heal tables that were hit.
