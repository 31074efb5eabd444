# Packing empty files stopped streams

Fixed before any release.

**Found by** an independent model tester, in the fix of [removes that passed for harmless](remove-passed-as-rearrangement.md).

**How it showed.** `optimize` packed two files without rows into none. The history gave that version `dataChange: true`, and a Spark stream of the table failed: "is not an append".

**Cause.** A commit that removed files and added none was taken to have deleted rows, without a look at whether they had any.

**Fix.** For such a commit with `dataChange: false`, the sequencer counts the removed files whose `numRecords`, less their vector's rows, is 0, and stores that in the effect.
If that is all of them, it changes no data.

**Test.** `CommitEffectTest.removingFilesWithoutRowsChangesNoData`.

**Cost.** Such a commit reads the entries that it removes. One of formats 1 to 3, or of files that state no `numRecords`, still counts as a delete.
