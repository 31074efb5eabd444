# REPLACE WHERE on a CHAR partition column removed nothing

Fixed. Listed as clients/15. Breaks E2, E7.

**Found by** the independent test of the clients and connectors.

**How it showed.** `REPLACE WHERE depot = 'A1'` on a `CHAR(4)` column kept the old rows beside the new ones.

**Cause.** Spark pads stored values, but not the value in the condition of an overwrite.

**Fix.** A test of a `CHAR` column is left out of the plan, and [each file is
tested](spark-removed-files-on-the-word-of-a-plan.md) with both sides padded. That also finds values that another writer
stored unpadded.

**Test.** `ExactValuesTest.aCharColumnOfAnEarlierTableIsComparedAsItIsRead`.

**Cost.** Such an overwrite lists, and conflicts on, all files that the rest of its condition leaves.
