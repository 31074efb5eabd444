# A worker followed a team's link, and copied another team's rows for it

Fixed. Listed as teams/13.

**Found by** an independent model tester.

**How it showed.** On a directory, a team committed a symbolic link to another team's file, and sent an `update`. The worker wrote that file's rows into a real file of the team's table. Packing would have done the same.

**Cause.** The worker's engine was confined to the table's folder, but a helper copied the targets of links in for it. Packing was not confined at all.

**Fix.** That helper is gone. Every change of rows and every packing fetches its files through `TableFolder.fetchToRewrite`, which refuses a file whose real path leaves the table's folder or root.
The commands do too, so that a change has one outcome whoever carries it out. Filling keys reads through the store, which follows no link.

A model tester of the fix found that it also refused an imported file whose original lay behind a link, although its spare is what is read. Only the file that is read is checked now (`SparesTest`).

**What remains.** A link that is put in place between that check and the read is stopped only by the engine's confinement, which packing lacks.

**Test.** `OptimizeTest.aFileBehindALinkOutOfTheFolderIsNotPacked`, and Python's `test_a_worker_follows_no_link_out_of_the_tables_folder`. The latter replaces a test that asked for the link to be followed.

**Cost.** A table whose partitions are links to other disks can be read, but not changed by rows until they are bind mounts. Vacuum and backups already refused such links.
