# Two merges through Iceberg that only insert can both insert a key

Open. Listed as J3.

**Found by** the author, by reading.

**How it shows.** Two `MERGE … WHEN NOT MATCHED THEN INSERT` race on a table with `iceberg.appends=true`, and the key is there twice.

**Cause.** Spark turns such a merge into a plain append before Iceberg sees it. The client refreshes just before it commits, so the request names
neither the version that was read nor a filter. It equals that of a blind append, which must not conflict.

**What was weighed.**

| Option | Why not |
| --- | --- |
| Honour the requirement on `main` | It holds the version of that last refresh, so both merges pass unless their commits overlap. Blind appends would conflict |
| Have a plan leave a cookie, and check the next append against it | Cookies belong to the catalog object. Any earlier query would make a blind append conflict, and another thread's load or commit would clear a merge's |
| Refuse plans of tables that take appends | Ends every read of them |

Ledgerline's own connector checks such merges.

**Test.** `SparkAppendTest.twoMergesThatOnlyInsertLeaveAKeyOnce`, expected to fail.
