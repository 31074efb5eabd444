# Delta's upkeep deletes an imported table's files

Open, but it can now be mended in most cases. Listed as admin/18 and J11.

**Found by** the project's own records, and shown by an independent model tester.

**How it showed.** Delta's scheduled `OPTIMIZE` and `VACUUM` went on after an import, and reads failed on a missing file. With commits of its own, the table could not be mended.

**Cause.** The files stay in Delta's folder, and nothing there says that they are needed.

**Fix.** The import warns of it, and a table with commits of its own now follows Delta commits that only move rows. It exchanges the files in one commit that changes no data.
Each replaced file must still be live as it was imported, or deleted rows would come back.

**Still open.** Reads fail until the import is run again, and older versions stay unreadable. Nothing mends a table that has changed a compacted file, or whose Delta table has changed rows or cleaned up those commits.

| To prevent it | Why not |
| --- | --- |
| Mark Delta's log, so that its vacuum refuses | Nothing in that folder may change, and Delta's writers go on during a cut-over |
| List links or copies in the table's folder | The import's contract is that files stay, and that plans give Delta's folder as their `root` |
| Keep links or copies as spares | Engines open the path that a plan gives, so reads would fail all the same. S3 has no links, and copies would double the table |

**Test.** `LogReplayTest.aTableWithCommitsOfItsOwnFollowsDeltasCompactionsAndNothingElse` and `aCompactionOfAFileThatTheTableHasChangedIsNotFollowed`. `anImportedFileOutlastsDeltasVacuum` is expected to fail.

**Cost.** Such a run reads Delta's new commits twice more.
