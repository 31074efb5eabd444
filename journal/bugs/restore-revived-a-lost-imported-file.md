# A restore brought back a lost imported file

Open.

**Found by** an independent model tester (`verification/finds/operator/64`).

**How it showed.** In a versioned bucket, after `import --no-copies` and Delta's `VACUUM`, a restore was confirmed and every query got `corrupt`.

**Cause.** `LostFiles` skipped imported entries.

**Left to try.** Look for the original or the spare.

**Test.** Only that script, which CI does not run.
