# A copy of a table that took the dropped table's place was `corrupt` until a restart

Partly fixed. Breaks O6.

**Found by** the independent test of the fixes to the log.

**How it showed.** A test store's copy of a table was dropped, its folder removed and a newer copy renamed in at once. Every
request got `corrupt`. Nothing was lost.

**Cause.** All copies of a table share slot 0, so the coordinator read on from its dropped state.

**Fix.** A coordinator forgets a dropped table when another term has written the last slot that it knows.

**Test.** `RemovedFolderTest.aNewerCopyOfADroppedTableIsServedInItsPlace`. `soIsOneWithAShorterLog` is expected to fail.

**Cost.** One more read of a slot for each request to a dropped table.

**What is left.** A copy whose log is shorter than the dropped table's is still `corrupt` until a restart. It looks like a store that has
lost the drop, or a folder that is half removed, and to forget the drop there would serve the dropped table again.
