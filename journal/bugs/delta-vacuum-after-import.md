# Delta's upkeep deletes an imported table's files

Fixed where the store can link Delta's files, and else mendable in most cases. Listed as admin/18 and J11.

**Found by** the project's own records, and shown by an independent model tester.

**How it showed.** Delta's scheduled `OPTIMIZE` and `VACUUM` went on after an import, and reads failed on a missing file. With commits of its own, the table could not be mended.

**Cause.** The files stay in Delta's folder, and nothing there says that they are needed.

**Fix.** Before it commits, the import makes a hard link to each file under the table's `SpareRoot`. Whatever hands out or opens an imported file asks `ImportedFiles`, which gives Delta's folder
while the file is there, and the links' folder afterwards. No entry changes, so older versions are served too. Vacuum deletes a link under the claim of its path.

A table with commits of its own also follows Delta commits that only move rows. Each replaced file must still be live as it was imported, or deleted rows would come back.

| Option | Why not |
| --- | --- |
| Mark Delta's log, or put a missing file back | Nothing in that folder may change, and Delta's writers go on during a cut-over |
| Always plan the links | The import's contract is that plans give Delta's folder as `root` |
| Link to the same path in the table's folder | A writer who opens that path would overwrite Delta's file |
| Copy where no link can be made | An import adopts a table without copying it. A copy doubles the storage, and turns minutes into days |

**Still open.** A read that was planned before Delta's delete fails once, and an earlier export for good: the contract fixes the path, and Delta owns it.
S3 has no links, nor do they cross mounts. Without a copy or a change in Delta's folder, nothing can keep the bytes there, so the import warns, and must be run again after Delta's vacuum.

**Test.** `LogReplayTest.anImportedFileOutlastsDeltasVacuum` and the tests after it, of which `aPlanOutlastsDeltasVacuum` is expected to fail, `aTableWithCommitsOfItsOwnFollowsDeltasCompactionsAndNothingElse`,
and `PlanFormatTest.onlyAFileThatHasLeftTheRootIsPlannedUnderTheSpareRoot`.

**Cost.** A link for each imported file, and a `stat` for each one that a plan lists, in tables that have links. Delta's vacuum frees no room that the table still needs.
