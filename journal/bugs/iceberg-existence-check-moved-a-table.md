# `table_exists` and `snapshots()` moved a loaded Iceberg table to another version, or table

Fixed. A gap in the fix for [iceberg-handle-outlives-a-drop](iceberg-handle-outlives-a-drop.md). Breaks E9.

**Found by** the independent test of that fix.

**How it showed.** After `catalog.table_exists`, a PyIceberg table at snapshot 1 gave the rows of version 2, or those of the next table of its name. In Java, `tableExists` and the table's own `snapshots()` made the generic reader give the newest rows.

**Cause.** Clients load a table to see whether it exists, unless the catalog offers `HEAD`. Java fetches the long list of snapshots by a load too. Each load moved the cookie that records the loaded version.

**Fix.** The catalog offers `HEAD` for a table. A second cookie marks a client, other than PyIceberg, that loads with `snapshots=refs`. Its requests for `snapshots=all` are answered at the version that it loaded, and move nothing.

**Test.** `neitherItsSnapshotsNorAskingWhetherItExistsMovesALoadedTable` in `StockSparkTest`, in both loading modes, and `test_asking_whether_a_table_exists_does_not_load_it_again` in `test_pyiceberg.py`.

**Cost.** One more route and one more cookie. A catalog object learns of `HEAD` when it is created, so one from before the upgrade still checks by a load. After a drop, the long list of an old Java handle is refused.
