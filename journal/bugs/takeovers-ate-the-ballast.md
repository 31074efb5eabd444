# A full store with hundreds of tables could not be freed

Fixed. Listed as operator/14. Breaks F6.

**Found by** the independent test of the operator's tools.

**How it showed.** After a restart with 301 tables on a full store, `alter` failed every time, with all writers stopped.

**Cause.** The coordinator kept trying to take every table over. Their fences took the room that `alter` had made, before its repeat.

**Fix.** A table whose unprompted takeover found the store full is not tried again while the ballast of `alter` or of vacuum is absent. A request still takes its own table over.

**Test.** `FullStoreTest.takeoversThatNobodyAskedForLeaveTheRoomThatAlterHasMade`.

**Cost.** Background work on such tables waits until there is room for the ballast again, and for up to a minute more.
