# A repeated `recover` kept a damaged file of an earlier attempt

Fixed. Broke the promise that a recovery checks its copy.

**Found by** an independent model tester (`verification/finds/operator/28`).

**How it showed.** An attempt copied a damaged file without checksums, and stopped at a missing one. Both were put back, and the repeat gave a wrong value.

**Cause.** A file of the right size in the earlier attempt's folder counted as done.

**Fix.** Such a file is compared with its source, and runs are read back. If one differs, the folder is given up and the command starts again in a new one: a delete of the bad file could land late.

**Test.** `LastingBackupsTest.aRepeatedRecoveryKeepsNoFileThatDiffersFromItsSource`.

**Cost.** A repeat reads what was copied before. The folder that is given up stays, and the command names it.
