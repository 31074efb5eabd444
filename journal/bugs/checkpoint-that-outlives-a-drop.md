# A checkpoint that outlived a drop damaged the name's next table

Fixed. Not listed before. Breaks B3 and C5.

**Found by** the independent test of the fixes to the log.

**How it showed.** With one coordinator and no fault, a table was dropped just after a checkpoint came due, its folder was
removed, and the name was created again. About half of the creates got `corrupt`. A few were acknowledged, and the new table
was `corrupt` after a restart.

**Cause.** The drop was acknowledged while the checkpoint still ran. Its root or its slot then landed in the emptied folder.

**Fix.** Once the drop is in the log, and outside the log's turn, the sequencer ends its checkpoints and waits for its compactions.
Only then does it answer. Background cleanup, which writes a root for a dropped table, leaves it alone for 10 s.

**Since format 3** the next table has a folder of its own ([the catalog](../catalog.md)), and the wait and the rest are gone.

**Test.** `RemovedFolderTest`.

**Cost.** A drop may take up to 5 s longer. After that it is acknowledged all the same, since it stands, and a warning is logged.
A repeat of a drop that is in the log already does not wait.

**Tried and failed.** The wait alone left 3 of 180 names `corrupt`, which led to cleanup's rest.

**What is left.** [A removal amid a later cleanup](cleanup-in-a-folder-that-is-being-removed.md), and
[a deposed sequencer](late-slot-in-a-removed-folder.md).
