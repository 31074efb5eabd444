# Joining two deletion vectors dropped the file's keys

Fixed. Listed as cluster/01. Breaks Y1.

**Found by** an independent model tester.

**How it showed.** After two `byRow` commits on one file, plans by key listed it for any value.

**Cause.** The joined entry was a copy of the add's row, and keys lie beside the rows, in the run's index.

**Fix.** `RunMerger.amend` takes entries from the joined rows, and all keys from the commit's own.

**Test.** `CommitEffectTest.joinedVectorsKeepTheFilesKeys`.

**Cost.** None.
