# A backup that replaced a served table's folder got commits behind a hole

Partly fixed: in directories, for a folder that is replaced whole. Not listed before. Breaks B3, B7 and O6.

**Found by** the independent test of the operator's procedures, and three more ways by the independent test of the first fix.

**How it showed.** Among 300 idle tables, a folder was removed, and a backup of it renamed in 10 s later. The coordinator served the removed
table, and acknowledged a commit in slot 11 of a log that ended at slot 4. After a restart the table was `corrupt`. After the first fix:

- A backup made of hard links still went unnoticed.
- A checkpoint that was under way wrote its root into the backup, which was then loaded from that root: 18 of 219 aimed replacements.
- A follower whose cache had dropped its last slot took a log of the same length for its own, and its checkpoint lost two commits.

**Cause.** A removal was noticed only by a look while the folder was absent. Afterwards slot 0 was the same, as in all copies.

**Fix.** A loaded table is bound to the inode of its `_ledgerline` folder. Every probe checks it, and so does every write of a slot, root or
floor, and cleanup where it checks the origin. A write checks once its temporary file exists. If the folder is replaced after that, the link
finds no such file and fails. A new folder can get the inode of a removed one, so the date at which slot 0 arrived is read too. If that has
changed, and the last confirmed slot is gone or of another term than the state knows, it is a copy. Either way the coordinator forgets the
table. The request that finds this gets `busy`, or `outcome_unknown`.

**Test.** `ReplacedFolderTest`, in a real directory, and `CopiedFolderTest`. The script that first showed the bug takes that one `busy` for a
failure, so a copy of it asks a second time.

**Cost.** Three `stat` calls for each probe and five for each slot, not timed. After a `chown` or the like, also a read of the last slot, until
the table is next loaded. A file system that gives a folder a new inode or device number, as a new mount can, costs one such refusal a table.

**Tried and failed.** The date of slot 0 alone, with the last slot compared to a cached one: hard links share the date, and a miss of the cache
compared the slot with itself.

**What is left.** A restore in place that keeps the folder and slot 0, as `rsync -a --delete` does, looks like the loss of the last slots. A
sequencer goes on behind the hole (an expected failure in `CopiedFolderTest`). A write that is held up while the folder is removed and copied
anew under its own name, not renamed, can meet a half-made copy. On S3 a backup brings the term's marker with it, so the coordinators must be
stopped there, as the manual says.
