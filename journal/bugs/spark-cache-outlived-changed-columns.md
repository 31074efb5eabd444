# A cached table gave a dropped column's values

Fixed. Breaks A2 and A3.

**Found by** an independent model tester.

**How it showed.** After `CACHE TABLE`, a column that was dropped and added again had its old values, a swap of names was ignored, and a new column was unknown.

**Cause.** Spark lets a cache, or an old frame, stand for any table of the same id, and matches columns by name. Its `ALTER TABLE` renews no cache.

**Fix.** The id that Spark sees includes the number of column changes, whoever made them. The connector's `ALTER TABLE` renews the application's caches.

**Test.** `CachedTablesTest`.

**Cost.** A rename, drop or widening ends a table's caches, and frames from before it must be made anew.
