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
| Tie an append to its load by the folder of its files, and check it if that load was planned | Spark's catalog keeps one load for all statements by default. `SELECT id`, and then a blind `INSERT`, would conflict |
| Stop merges by a bad `write.merge.mode` | Iceberg reads that only for a merge that is no plain append |
| Refuse plans of tables that take appends | Ends every read of them |

**Why no fix exists.** The catalog sees a load, a plan of the key column, a refresh and an append. A query of that column and then an `INSERT` of the same rows send the same, with the same files.
That pair must succeed beside any other append (E21), and the merge must not. No reply suits both.

Ledgerline's own connector checks such merges.

**Second reading.** An independent model reviewer finds that the argument holds. In Iceberg 1.12, `SparkWrite.BatchAppend` commits with no validation, and its summary has neither a merge's figures nor the version that was read.
The premise is the manual's promise that Iceberg's appends never conflict with each other.

**Narrowed.** A table could have both `isolation=serializable` and `iceberg.appends=true`, although the first is said to bind every write after a read. That pair is now refused, and so are Iceberg's appends to a stored table that has it.

**Test.** `TablePropertiesTest` has the refusal. `SparkAppendTest.twoMergesThatOnlyInsertLeaveAKeyOnce`, expected to fail.
