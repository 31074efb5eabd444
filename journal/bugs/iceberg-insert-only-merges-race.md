# Two merges through Iceberg that only insert could both insert a key

Fixed between sessions. Listed as J3 and W4. Open for threads of one session with Iceberg's default `cache-enabled=true`, as a model tester showed: they share one table object, which the quicker merge's commit moves on, so the slower one passes for a blind append. That case has no test.

**Found by** the author, by reading.

**How it showed.** Two `MERGE … WHEN NOT MATCHED THEN INSERT` race on a table with `iceberg.appends=true`, and the key is there twice.

**Cause.** Spark turns such a merge into a plain append before Iceberg sees it. The client refreshes just before it commits, so the request names
neither the version that was read nor a filter. It equals that of a blind append, which must not conflict.

**What was first weighed.**

| Option | Why not |
| --- | --- |
| Honour the requirement on `main` | It holds the version of that last refresh, so both merges pass unless their commits overlap. Blind appends would conflict |
| Have a plan leave a cookie, and check the next append against it | Cookies belong to the catalog object. Any earlier query would make a blind append conflict, and another thread's load or commit would clear a merge's |
| Tie an append to its load by the folder of its files, and check it if that load was planned | Spark's catalog keeps one load for all statements by default. `SELECT id`, and then a blind `INSERT`, would conflict |
| Stop merges by a bad `write.merge.mode` | Iceberg reads that only for a merge that is no plain append |
| Refuse plans of tables that take appends | Ends every read of them |

**Why no fix seemed to exist.** The catalog sees a load, a plan of the key column, a refresh and an append. A query of that column and then an `INSERT` of the same rows send the same, with the same files.
That pair must succeed beside any other append (E21), and the merge must not. No reply suits both.

Ledgerline's own connector checks such merges.

**Second reading.** An independent model reviewer finds that the argument holds. In Iceberg 1.12, `SparkWrite.BatchAppend` commits with no validation, and its summary has neither a merge's figures nor the version that was read.
The premise is the manual's promise that Iceberg's appends never conflict with each other.

**Narrowed.** A table could have both `isolation=serializable` and `iceberg.appends=true`, although the first is said to bind every write after a read. That pair is now refused, and so are Iceberg's appends to a stored table that has it.

**The wrong premise.** A later model reviewer saw that a checked append conflicts only with writers that have read or removed something, and never with a blind append. So the third option costs little.

**Fix.** A plan leaves a cookie with its version. An append that rests on that version or an earlier one is committed with it as `readVersion`, and its conflict is final. A Java writer's version is in the folder of its files.
Streams are not checked. Nor is PyIceberg, whose `upsert` fails on this catalog.

**Cost.** A `SELECT` and then an `INSERT` at the same version is refused if a merge, a delete, a change of columns or another such pair came between. That writer's manifests are read twice.

**What is left, by reading.** If another thread refreshes a shared table between a merge's scan and its write, the folder names a later version, and the append counts as blind. So does one with an epoch, or behind a proxy that drops cookies.

**Test.** `SparkAppendTest.twoMergesThatOnlyInsertLeaveAKeyOnce`. `TablePropertiesTest` has the refusal.
