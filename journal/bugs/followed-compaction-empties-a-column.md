# A followed compaction empties a column that Delta's schema lacks

Fixed.

**Found by** an independent model tester (`verification/finds/operator/65`).

**How it showed.** Delta's files held a column that its schema lacked, and the imported table added it. Delta's `OPTIMIZE` left it out, and the import followed. The column was then null in every row.

**Cause.** Columns are compared only if Delta's metadata has changed.

**Fix.** A table that [keeps spares](../one-rule-for-spares.md) follows no compaction. Any other refuses to if it has a field that Delta's schema lacks. Footers cannot tell, since the replaced files may be gone.

**Test.** `LogReplayTest.aCompactionIsNotFollowedIfItCouldEmptyAColumnOfTheTables`, and that script.
