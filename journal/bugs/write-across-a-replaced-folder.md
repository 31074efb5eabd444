# A write that spanned a folder's replacement was confirmed without its files

Fixed, in directories, for a backup that is renamed in. Open for one that is put back in place. Not listed before. Breaks B3.

**Found by** the independent test of the operator's tools.

**How it showed.** `append` had stored 300 files when the table's folder was moved away and a backup renamed in. It reported a new version, all
of whose files were absent. By reading, `optimize` and Spark did the same.

**Cause.** The client repeats a commit after `busy`, and the backup has the same table id. Nothing tied a commit to the folder that had its files.

**Fix.** `append`, `optimize` and Spark's driver note the folder's inode and the date of its slot 0 before any file is stored. If either differs before an
attempt to commit, they look for their files, and fail with `conflict` if one is absent. They look once more after the commit, and then say
`outcome_unknown`, with the remedy.

An independent test found two faults that this brought. A look that failed after the commit made a confirmed write report a plain failure, and a writer
that may not enter `_ledgerline/` could no longer write. Slot 0 now need not be visible, and a failed look after the commit stops nothing. Ignoring one before the commit too
let absent files in when the mount gave `ESTALE`, as a further test showed, so there the files decide. That refusal no longer says that nothing was written, since an earlier attempt may have landed.

**Tried and failed.** After `rsync --delete`, inode and date are the same, and the write is still confirmed. Looking for a sample of the files before every
attempt caught that. But vacuum rightly takes the files of an overdue writer too, and those of a commit that landed and was packed while its reply was lost.
Only the coordinator can tell, and the look kept the repeat from asking: a sure `conflict` or success became `outcome_unknown`. It was taken out again.

**Test.** `WrittenFolderTest`, `WritesAcrossABackupTest` and Spark's `WriteAcrossABackupTest`. `norIfTheBackupIsPutBackInPlace` is expected to fail.

**Cost.** Six `stat` calls for a write, not timed.

**What is left.** A replacement in the moment between the look and the commit still lets the commit land, though it is not confirmed. Writers on S3,
programs that store their own files, and the workers of a merge that is older than the backup are not guarded. The steps to restore stop them first.
