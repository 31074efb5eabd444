# A few fresh rows let a Spark overwrite from an old copy through

Fixed. Breaks rule 6 of [Spark's transactions](../../docs/spark.md#transactions).

**Found by** reading the guard, and then shown by the test.

**How it showed.** A job copied a table and moved the copy. Another writer appended. An overwrite from that copy, united with one fresh partition or with the latest changes, removed the append.

**Cause.** One known copy among the sources, or any read without a condition on files, ended the suspicion of all other sources.

**Fix.** `Coverage` follows the fresh rows through the plan, and is kept with each copy and checkpoint. A total or a short feed vouches for nothing. A filtered read vouches for what is joined to it, but not for what is united with it.

**Test.** In `CopiesTest`: `someFreshRowsDoNotVouchForAMovedCopyBesideThem`, and `aFreshReadMayBeJoinedOrExtendedWithOtherRows` for the jobs that must run.

**Cost.** A job with an outdated read, which unites a filtered read with a supplier's files, needs `readVersion = none`.

**Limits.** A moved copy that is joined to a fresh read passes for a lookup table. A stream's copy counts as whole.
