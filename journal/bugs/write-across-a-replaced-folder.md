# A write that spanned a folder's replacement was confirmed without its files

Fixed, in directories. Not listed before. Breaks B3.

**Found by** the independent test of the operator's tools.

**How it showed.** `append` had stored 300 files when the table's folder was moved away and a backup renamed in. It reported a new version, all
of whose files were absent. By reading, `optimize` and Spark did the same.

**Cause.** The client repeats a commit after `busy`, and the backup has the same table id. Nothing tied a commit to the folder that had its files.

**Fix.** `append`, `optimize` and Spark's driver note the folder's inode and the date of its slot 0 before any file is stored. If either differs before an
attempt to commit, they look for their files, and fail with `conflict` if one is absent. They look once more after the commit, and then say
`outcome_unknown`, with the remedy.

**Test.** `WritesAcrossABackupTest` and Spark's `WriteAcrossABackupTest`.

**Cost.** Six `stat` calls for a write, not timed.

**What is left.** A replacement in the moment between the look and the commit still lets the commit land, though it is not confirmed. Writers on S3,
programs that store their own files, and the workers of a merge that is older than the backup are not guarded. The steps to restore stop them first.
