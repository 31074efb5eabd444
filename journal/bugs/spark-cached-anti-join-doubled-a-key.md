# An anti join with a cached table inserted a key twice

Fixed. Breaks E18.

**Found by** an independent model tester.

**How it showed.** After `CACHE TABLE`, another writer appended the key 2. An insert of the keys that the table lacked added it again.

**Cause.** Spark resolves a cached table's name to its cached version. The connector took that for the statement's own fresh scan.

**Fix.** A scan of the very table that Spark's cache holds is an earlier read, like a checkpoint.

**Test.** `CachedTablesTest.aKeyThatTheCacheLacksIsNotInsertedAgain`.

**Cost.** Such an insert gets `conflict` until `REFRESH TABLE`.
