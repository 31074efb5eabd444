# Two copies of a table on one coordinator shared cached answers

Fixed. Breaks O6.

**Found by** the author, by reading, after the independent test of the operator's tools had shown that a copy keeps the table's id.

**How it showed.** A backup was served beside its original. The Iceberg catalog gave one's snapshots the columns of the other. Two merges with the same key and request, opened at the same slot, shared one plan: its read version and ranges, so that a task missed files. By reading, the Iceberg check of one copy's files passed for the other's, a change feed could be woken by the other copy's version, and both shared the list of merges of format 1.

**Cause.** These caches went by the table's id, or by ids that follow from it.

**Fix.** `ColumnCounts`, `FileCheck`, `MergeObjects`, `FormerMerges` and `VersionWatch` also go by the table's place. Caches that go by a run's id stay shared, since that id is random and the run never changes.

**Test.** `CopiedTableTest`, for the columns and the merges. The other three have no test.

**Cost.** None known. A client that stays running while a folder is replaced by its copy still cannot tell them apart, which is why the manual has clients restarted.
