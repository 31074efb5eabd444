# A data file that rotted replaced its sound copy in later backups

Fixed. Broke the promise that a backup which succeeds has every row.

**Found by** the author, while fixing [its opposite](backups-kept-a-file-that-was-mended.md).

**How it showed.** A bit flipped in a file without checksums. After a compaction, or under `--check`, the next backup took the damaged bytes.

**Cause.** A copy is tied to its entry's run. In another run, other bytes under the same path passed for a new file.

**Fix.** For a file that differs from its copy, `EntriesSince` reads the commits since the last backup. If one brought rows under that path, the file is new. If none names it, the backup keeps the sound copy and warns.
The log cannot tell once those commits have expired, or after a restore or a vector. Then, and under `--check`, a file that was not written since its copy was made counts as damaged, and the backup is refused until someone writes it again.

**What is left.** Where the log cannot tell, a file that a program has overwritten with wrong bytes of the same length is taken as it is. The earlier backups keep the earlier bytes.

**Test.** `LastingBackupsTest.aFileThatRotsDoesNotReplaceItsSoundCopy`, `aFileThatDiffersAlthoughNobodyHasStoredItIsRefusedUntilItIsPutBack` and `aFileThatIsCommittedAgainIsNewWhateverItsDate`.

**Cost.** Those commits are read once for each batch of 1,024 files in which one differs.
