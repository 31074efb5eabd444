# Delta's upkeep deletes an imported table's files

Fixed. Listed as admin/18 and J11.

**Found by** the project's own records, and shown by an independent model tester.

**How it showed.** Delta's scheduled `OPTIMIZE` and `VACUUM` went on after an import, and reads failed on a missing file. With commits of its own, the table could not be mended.

**Cause.** The files stay in Delta's folder, and nothing there says that they are needed.

**Fix.** Before it commits, the import gives each file a spare under the table's `SpareRoot`: a hard link, or a copy on S3 and across mounts. Whatever hands out or opens an imported file asks `ImportedFiles`,
which gives Delta's folder while the file is there, and the spares' folder afterwards. No entry changes, so older versions are served too. Vacuum deletes a spare under the claim of its path.
Another import makes up for the spares of an earlier release's, also those of removed files that older versions and restores need (`verification/finds/operator/50`).

A plan cannot ask a bucket for each file, so it lists 1,000 names. For the rest it goes by a note of the Delta version up to which nothing was removed. While Delta's log ends there, its vacuum may delete none of the files. Otherwise the plan gives the copies.

A table without spares that has commits of its own also follows Delta commits that only move rows. Each replaced file must still be live as it was imported, or deleted rows would come back.

| Option | Why not |
| --- | --- |
| Mark Delta's log, or put a missing file back | Nothing in that folder may change, and Delta's writers go on during a cut-over |
| Always plan the spares | The import's contract is that plans give Delta's folder as `root` |
| Link to the same path in the table's folder | A writer who opens that path would overwrite Delta's file |
| Links alone, with a warning elsewhere | The first fix. On S3 the rows were still lost. It remains as `--no-copies` |
| Go by the table's Delta epoch in place of a note | A restore brings back files that Delta had removed by that epoch |

**Reads under way.** At first a read that was planned before Delta's delete failed once, and an earlier export for good, since the contract fixes the path.
An independent model reviewer found that this holds only for programs that open a plan's paths themselves. Ledgerline's own now [find the spare](../one-rule-for-spares.md#readers).

**Test.** `SpareCopiesTest`. `LogReplayTest.anImportedFileOutlastsDeltasVacuum` and the tests after it, `aTableWithCommitsOfItsOwnFollowsDeltasCompactionsAndNothingElse`,
and `PlanFormatTest.onlyAFileThatHasLeftTheRootIsPlannedUnderTheSpareRoot`.

**Cost.** Where no link can be made, the import reads and writes all data once, and the data takes twice the room until Delta's folder is deleted.
A plan of imported files takes a `stat` for each in a directory, and on S3 up to four listings and three HEADs. Not timed.
