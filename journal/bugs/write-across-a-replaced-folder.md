# A write that spanned a restore by hand was confirmed without its files

Fixed for `append`, `optimize` and Spark, in directories and buckets. For other programs, fixed where a whole copy takes the folder's place, and otherwise open.

**How it showed.** `append` had stored 300 files when a backup was put in the place of the table's folder. It reported a new version, all of whose files were absent.

**Cause.** The backup has the same table id. If nothing was committed since it was taken, it even has the same log, so no check of the log can tell.

**Fix.** The writer looks for its files before each attempt to commit, and once more after the confirmation. An absent one gives `conflict` before, and `outcome_unknown`
after. A restore removes what was stored within one span of time. So above 64 files the writer looks at 64 of them and at 64 of its notes, which sort by time, and
at all files only if a note is gone.

**Tried and failed.** The folder's inode and the date of slot 0 showed a backup that was renamed in, but neither `rsync --delete` nor a bucket.

A look at the files had been tried before, and taken out: vacuum rightly takes the files of a commit that landed and was packed while its reply was lost, and the look then
turns a sure success into `outcome_unknown`. That takes a retention shorter than the writer's retries, and the answer is still true. So it is for a writer that is a day overdue and loses a reply, which used to get a sure `conflict`. Excusing an absent file whose note is still
there would mend it, but would confirm a write across a backup that was taken between the note and the file.

**Other programs.** An independent model tester stored a file, renamed a copy with the same log into place, and had the file's commit confirmed. Now `CopyWatch` keeps the inode and change time
of the first slot. Once they differ, the sequencer looks for each added file, unless a sample shows that the table has entries alone.

A note beside the milestones keeps the same for later processes, and in a bucket the first slot's date. So a copy that came while the table was closed is seen too (`verification/finds/core/72`), and files are looked for during the next day. In a served bucket, the next audit sees it.

That does not see `rsync --delete` or a bucket's sync. With the same log, either leaves exactly what deleting the uncommitted file leaves.
And that is the store of a writer who never stored it, whose commit is allowed. So no check can refuse the one and accept the other.

**Cost.** In a directory, one `stat` for each commit. On S3, one round of HEADs before the commit and one after. A takeover has one more HEAD and listing, beside its other requests, and an audit one more HEAD.

**What is left.** A restore between the look and the commit lets the commit land, though it is not confirmed. The workers
of a merge that was open when the backup was taken are not guarded. `recover` has none of these cases, since it moves the table to a new location.

**Second reading.** An independent model reviewer finds that the argument holds for `rsync --delete` and a bucket's sync, which leave the log untouched. The premise is that a commit may name a file that is not stored.

**Test.** `WrittenFolderTest`, `WritesAcrossABackupTest` and Spark's `WriteAcrossABackupTest`. `ReplacedFolderTest` and `ReplacedBucketFolderTest` have other programs' cases, the open one as an expected failure.
