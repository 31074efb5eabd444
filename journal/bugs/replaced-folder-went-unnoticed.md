# A backup that replaced a served table's folder got commits behind a hole

Fixed, except for a restore in place that a commit overlaps, and for reads and roots on S3. Not listed before. Breaks B3, B7 and O6.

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

A restore in place, as by `rsync -a --delete`, keeps the folder and slot 0, and a sequencer went on behind the hole. Now it reads the slot
before its own, ahead of the create, and looks for it again before it answers. If that is absent above the floor, the term ends, and writes get
`corrupt` until the slot is back or the coordinator is restarted. It does not start afresh by itself, because a lost slot looks the same, and
would then be forgotten in silence. If another slot has the place, or the log's end is younger than the known state, it does. Takeovers
make the same check, and in a directory so do roots and probes. On S3 a probe makes it when it finds a new sequencer: an independent test showed that a
follower otherwise passed from undone slots to the fences of a restarted coordinator, and then acknowledged commits that left the table `corrupt`.

**Test.** `ReplacedFolderTest`, in a real directory, and `CopiedFolderTest`. The script that first showed the bug takes that one `busy` for a
failure, so a copy of it asks a second time.

**Cost.** Three `stat` calls for each probe and five for each slot, not timed. After a `chown` or the like, also a read of the last slot, until
the table is next loaded. A file system that gives a folder a new inode or device number, as a new mount can, costs one such refusal a table.
The check for a restore in place reads each slot once more in a directory, and adds an `open` to each probe. On S3 it adds a HEAD beside the
marker's GET, and a GET before the first slot after a second's pause and at each change of sequencer. A sequencer whose last slot is lost stops, where it used to go on and might
have got a checkpoint past the hole.

**Tried and failed.** The date of slot 0 alone, with the last slot compared to a cached one: hard links share the date, and a miss of the cache
compared the slot with itself.

**What is left.** If a commit lands between the tool's listing and its deletes, its slot stays, and the sequencer goes on from that (an expected
failure in `CopiedFolderTest`). Only a listing of the whole log for each commit would see that hole. A slot that is under way, or on S3 follows
another within a second, is written behind the hole, though not acknowledged, and the restore must be repeated. Until its restart a coordinator
serves the undone versions, on S3 even once another has gone on from the backup (`theVersionsThatARestoreInPlaceUndidAreNotServed`).
On S3 a root that is held up after its check still lands in the backup, which is then loaded from it
(`aBackupInABucketDoesNotGetTheRootOfTheTableThatItReplaced`). Both tests are expected to fail. A write that is held up while the folder is removed and copied
anew under its own name, not renamed, can meet a half-made copy. So the coordinators must still be stopped, as the manual says.
