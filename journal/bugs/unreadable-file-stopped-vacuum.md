# One link or unreadable file stopped every vacuum

Fixed. It came with [the fix for `write` tokens](write-token-can-have-files-deleted.md), and was never released.

**Found by** an independent model tester of that fix.

**How it showed.** A token added and removed the path of a symbolic link in the table's folder. Vacuum then got `forbidden`, and deleted nothing.
On S3, one dead file whose KMS key was disabled made each vacuum `busy`. A data file whose read got 403 was instead left for good. None of their names ended in `.parquet`.

**Cause.** Vacuum reads such a file to see whether it is Parquet. It took a denied read for a no, and gave up at any other failure.

**Fix.** A link is no data file, and stays. A lasting refusal to read counts like a refusal to delete: vacuum goes on, keeps its claim for the next run, and ends with `forbidden` and the file's name.

**Test.** `OtherFilesTest.aSymbolicLinkStaysAndHoldsUpNoOtherFile` and `anUnreadableFileHoldsUpNoOtherAndGoesOnceItCanBeRead`.

**Cost.** Each vacuum ends with `forbidden` until the file can be read or is gone.
