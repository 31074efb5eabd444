# Python's changes of rows ran on columns that had been changed

Fixed.

**Found by** a model tester (`python/02`).

**How it showed.** `delete("status = 'void'")` waited for a worker while `status` and another column were renamed. It succeeded, and deleted other rows. After a swap, merges, updates and overwrites wrote into the other column.

**Cause.** A statement named no version of the columns, so the worker took the present ones. Python also took a conflict over columns for a race, and sent the same text again.

**Fix.** A statement carries `schemaRevision`, and the worker answers `conflict` if the table has another. From there on, the merge's own checks hold. A version's number would not do, since an erasure lets versions expire while a statement waits.

An overwrite failed with a binder's error if a column was added while it was prepared. Its staged rows are now read by name.

**Test.** `test_a_change_means_the_columns_that_it_began_with`, for each kind of change, before the worker and before the commit.

**Cost.** None. A worker of 0.5.0 refuses the new field, so workers are upgraded before the package.
