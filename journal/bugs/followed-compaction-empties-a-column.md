# A followed compaction empties a column that Delta's schema lacks

Open.

**Found by** an independent model tester (`verification/finds/operator/65`).

**How it showed.** Delta's files held a column that its schema lacked, and the imported table added it. Delta's `OPTIMIZE` left it out, and the import followed. The column was then null in every row.

**Cause.** Columns are compared only if Delta's metadata has changed.

**Left to try.** Look for the table's further fields in the footers of the replaced files.

**Test.** Only that script, which CI does not run.
