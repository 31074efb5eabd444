# A drop erased the versioned bucket's copy of the table

Fixed. Listed as operator/01. Breaks O6.

**Found by** the independent test of the operator's tools.

**How it showed.** Twenty minutes after a `drop`, no version of the table's log was left in a versioned bucket, so a point in time from just before the drop gave no table.

**Cause.** Cleanup moved the floor to the drop at once, and deletes every version of what it deletes. A next table of the same name did the same by its own retention.

**Fix.** A drop first stores a hold, `holds/<slot>-<seconds>`. Until that time, a retention and one round of cleanup later, the floor does not pass that slot, whatever has the name. Meanwhile the floor may rise to the root of an earlier drop whose hold has ended, or a name that is dropped every day would never be cleaned up. The hold is an object of its own because the log's entry has no time, and adding one would change the format.

**Test.** `PointInTimeTest.soDoesOneJustBeforeADrop`.

**Since format 3** a dropped log is sealed and never cleaned up ([the catalog](../catalog.md)), and holds are gone.

**Cost.** A dropped table's metadata stays for its retention, and a next table of that name is not cleaned up until then. Deleting the hold by hand frees it earlier. One more write for a drop, and one listing whenever the floor is to move.
