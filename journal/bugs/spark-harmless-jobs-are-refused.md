# Spark refuses three jobs that 0.5.0 ran, with no other writer

Open. Nothing is lost, and each error names a way on.

**Found by** a model tester.

| Job | Cause | Way on |
| --- | --- | --- |
| `SET spark.ledgerline.readVersion.stock`, and then a write to `archive.stock` | The setting [may be older than the last `USE`](spark-read-version-guarded-another-table.md), and Spark does not tell whether there was one | Name the table with its catalog |
| Through Spark Connect, with dynamic overwrites: `writeTo(t).using(…).createOrReplace()` | It is told from `saveAsTable` by the writer on the stack, where Connect does not have it | Leave `using` out |
| `createOrReplace` with `replaceWhere` that creates a `serializable` table | Its first rows are an overwrite, which must state a version | `readVersion = none` |

The first refusal is kept on purpose, since passing over the setting can lose an append. No fix was tried for the others.

**Test.** The first and third are the expected failures of `HarmlessJobsTest`. The second needs a Connect server, and has no test.
