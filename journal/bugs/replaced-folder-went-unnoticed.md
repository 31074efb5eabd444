# A backup that replaced a served table's folder got commits behind a hole

Fixed: the table stops, and names `recover`. A copy that falls between a check and its reply is outside the fault model.

**How it showed.** A folder was removed, and a backup of it renamed in. The coordinator served the removed table, and acknowledged a commit in slot 11 of a log that ended at slot 4. After a restart the table was `corrupt`.
A checkpoint that was under way wrote its root into the backup, which was then loaded from that root.

**Cause.** All copies of a table have the same slot 0, and nothing else was compared.

**Tried and failed.** The date at which slot 0 arrived: hard links share it. The folder's inode: `rsync --delete` and buckets have none to change. Both together, with a look for the slot before each new one, still
served the undone versions until a restart, and on S3 loaded a late root.

**Fix.** Every commit and read checks the stamp of the last slot, a root is loaded only if the log has its slot, and an audit lists the rest ([the design](../checking-the-log.md)). `rsync` lists before it deletes, so a commit in between
keeps its slot. The next commit finds that by the slot before. If several came in between, commits go on until the next audit, within about 2 s.

**Test.** `RestoreByHandTest`, `ReplacedFolderTest` in a real directory, and `LostSlotsSimulationTest`.
