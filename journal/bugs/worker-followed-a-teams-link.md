# A worker followed a team's link, and copied another team's rows for it

Fixed. Listed as teams/13.

**Found by** an independent model tester.

**How it showed.** On a directory, a team committed a symbolic link to another team's file, and sent an `update`. The worker wrote that file's rows into a real file of the team's table. Packing would have done the same.

**Cause.** The worker's engine was confined to the table's folder, but a helper copied the targets of links in for it. Packing was not confined at all.

**Fix.** That helper is gone. Every change of rows and every packing reads copies that the store makes. A directory's store opens each step of the path through the folder above it, and follows no link.
The commands do so too, so that a change has one outcome whoever carries it out.

**The first fix failed.** It checked each file's real path, and let the engine open the path later. A model tester swapped a link in and out, and packing took another team's row in five tables of eight.
It also refused an imported file whose original lay behind a link, although its spare is what is read.

**What remains.** Filling keys reads ranges through the store, which checks for links just after it opens a file. A link that goes within that moment could give it another file's key hashes, and no rows. This is by reading.

**Test.** `SparesTest.noLinkIsFollowedThoughItComesAndGoes`, `OptimizeTest.aFileBehindALinkOutOfTheFolderIsNotPacked`, and Python's `test_a_worker_follows_no_link`. The last replaces a test that asked for the link to be followed.

**Cost.** On a directory, changes of rows and packing now copy each batch of files to the temporary folder, as on S3. A table whose partitions are links to other disks can be read, but not changed by rows until they are bind mounts. Vacuum and backups already refused such links.
