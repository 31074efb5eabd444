# A write that spanned a restore by hand was confirmed without its files

Fixed for `append`, `optimize` and Spark. For other programs, fixed unless the table is empty.

**How it showed.** `append` had stored 300 files when a backup was put in the place of the table's folder. It reported a new version, all of whose files were absent.

**Cause.** The backup has the same table id. If nothing was committed since it was taken, it even has the same log, so no check of the log can tell.

**Fix.** The writer looks for its files before each attempt to commit, and once more after the confirmation. An absent one gives `conflict` before, and `outcome_unknown`
after. A restore removes what was stored within one span of time. So above 64 files the writer looks at 64 of them and at 64 of its notes, which sort by time, and
at all files only if a note is gone.

**Tried and failed.** The folder's inode and the date of slot 0 showed a backup that was renamed in, but neither `rsync --delete` nor a bucket.

A look at the files had been tried before, and taken out: vacuum rightly takes the files of a commit that landed and was packed while its reply was lost, and the look then
turns a sure success into `outcome_unknown`. That takes a retention shorter than the writer's retries, and the answer is still true. So it is for a writer that is a day overdue and loses a reply, which used to get a sure `conflict`. Excusing an absent file whose note is still
there would mend it, but would confirm a write across a backup that was taken between the note and the file.

**Other programs.** [A commit needs its files](../required-files.md). Where that rule exempts a table, `CopyWatch` still compares the first slot's inode or date with a note. It sees a whole copy (`verification/finds/core/72`), but neither `rsync --delete` nor a bucket's sync.
It was deleted with the new rule, and brought back when a review found that an empty table had lost its only guard.

**Still open.** An empty table's first commit without its file is also how a table of entries alone begins. `requireFiles=true` tells them apart. Only a whole copy is caught without it.

**Cost.** For our writers on S3, one round of HEADs before the commit and one after.

**What is left.** A restore between the look and the commit lets the commit land, though it is not confirmed. The workers
of a merge that was open when the backup was taken are not guarded. `recover` has none of these cases, since it moves the table to a new location.

**Test.** `WrittenFolderTest`, `WritesAcrossABackupTest` and Spark's `WriteAcrossABackupTest`. `ReplacedFolderTest`, `ReplacedBucketFolderTest` and `RequiredFilesTest` have other programs' cases, the open one as an expected failure.
