# A backup that replaced a served table's folder got commits behind a hole

Partly fixed, in directories. Not listed before. Breaks B3, B7 and O6.

**Found by** the independent test of the operator's procedures.

**How it showed.** Among 300 idle tables, a folder was removed, and a backup of it renamed in 10 s later. The coordinator served the removed
table, and acknowledged a commit in slot 11 of a log that ended at slot 4. After a restart the table was `corrupt`.

**Cause.** A removal was noticed only by a look while the folder was absent. Afterwards slot 0 was the same, as in all copies.

**Fix.** In a directory, every probe and every write of a slot first reads the date at which slot 0 arrived. If that has changed, and the last
known slot is gone or another, the coordinator forgets the table. The request that finds this gets `busy`, or `outcome_unknown`.

**Test.** `CopiedFolderTest.aBackupThatReplacesALiveTableUnseenIsServedAndGetsNoHole` and `newDatesAloneDisturbNothing`. The script that showed
the bug takes that one `busy` for a failure, so a copy of it asks a second time.

**Cost.** One `stat` for each probe and slot. After a `chown` or the like, also a read of the last slot, until the table is next loaded.

**What is left.** The independent test of this fix found two ways to the same end. Each has an expected failure in `CopiedFolderTest`.

- A backup made of hard links, and by reading a file system's snapshot, keeps the date of slot 0 and goes unnoticed. The fix to try is to
  compare the identity of the log's folder too.
- A checkpoint that is under way writes its root into the backup, which is then loaded from that root: 18 of 219 replacements that were aimed
  within 25 ms of a checkpoint. The fix to try is to write roots through a handle of the old folder, or to refuse a root whose slot is absent.

A slot can also be held up between the check and its create, for the whole replacement. On S3 a backup brings the term's marker
with it, so the coordinators must be stopped there, as the manual says.
