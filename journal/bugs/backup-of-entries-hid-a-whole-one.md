# A backup with `--allow-missing` hid a whole one

Fixed. Broke the promise that earlier backups stay.

**Found by** an independent tester of the operator's tools.

**How it showed.** After the data files were lost, one more backup of the same version made `recover` succeed with no file.

**Cause.** Entries without originals were left out although they had copies, and the newest manifest of a version won.

**Fix.** Their copies count. Of the backups of one version, the one with most files is taken, and one that lacks any needs `--allow-missing`.

**Test.** `LastingBackupsTest`.

**Cost.** `recover` reads every manifest in the folder.
