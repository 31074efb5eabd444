# After a recovery, an old `schemaVersion` was read as the newest

Fixed. Broke the promise that a commit lands in the columns that it states.

**Found by** an independent tester of the operator's tools.

**How it showed.** Two columns had swapped names. After a recovery, a commit for the schema before that stored its statistics under the other column, and a query missed its row.

**Cause.** The new log did not know when the columns had changed. Versions that were lost after the backup were taken for the same too.

**Fix.** The backup and the new log carry the ranges of versions that are known to have the table's columns. Any other earlier version gets `conflict`.

**Test.** `EarlierVersionsTest`.

**Cost.** A commit that states a lost version is refused even if that changed no column.
