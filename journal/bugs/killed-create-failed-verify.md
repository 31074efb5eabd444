# What a killed create left failed `verify` of the next table

Fixed. Broke the promise that `verify` fails only if something is wrong.

**Found by** `BackupModelTest`.

**How it showed.** A create was killed and repeated, and the table was dropped and made again. `verify` said that the first folder had been put back.

**Cause.** The killed create had left a log without a seal there.

**Fix.** A log without commits counts neither as put back nor as a rival source of `recover`.

**Test.** `RecoverySourcesTest.whatAKilledCreateLeftIsNeitherASourceNorAFolderThatWasPutBack`.

**Cost.** None.
