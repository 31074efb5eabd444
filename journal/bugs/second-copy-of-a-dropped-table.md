# A copy of a table that took the dropped table's place was `corrupt` until a restart

Fixed. Breaks O6.

**Found by** the independent test of the fixes to the log.

**How it showed.** A test store's copy of a table was dropped, its folder removed and a newer copy renamed in at once. Every
request got `corrupt`. Nothing was lost.

**Cause.** All copies of a table share slot 0, so the coordinator read on from its dropped state.

**Fix.** A coordinator forgets a dropped table when another term has written the last slot that it knows, or when that slot is gone and
slot 0 has reached the store anew. A store that has lost the drop, or a folder that is half removed, keeps the date of slot 0.

**Test.** `RemovedFolderTest.aNewerCopyOfADroppedTableIsServedInItsPlace` and `soIsOneWithAShorterLog`.

**Cost.** One more read of a slot, and one of a date, for each request to a dropped table.
