# A restore brought back a lost imported file

Fixed.

**Found by** an independent model tester (`verification/finds/operator/64`).

**How it showed.** In a versioned bucket, after `import --no-copies` and Delta's `VACUUM`, a restore was confirmed and every query got `corrupt`.

**Cause.** `LostFiles` skipped imported entries.

**Fix.** `LostImports` looks for the spare, or in a table without spares for either, in any store. A table is exempt if neither its folder nor Delta's holds more than a log.

**Test.** `SpareCopiesTest.aRestoreNeedsTheImportedFilesThatItBringsBack`, and that script.
