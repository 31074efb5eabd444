# A file that a commit added under an imported root got no spare

Fixed.

**Found by** reading, and shown by an independent model reviewer.

**How it showed.** A commit added a later file of Delta's with `root`, and was confirmed. After Delta's `OPTIMIZE` and `VACUUM`, every query failed on the missing file. So did a file that arrived after its import.

**Cause.** Only an import made spares, and it passed over an absent file.

**Fix.** [One rule for spares](../one-rule-for-spares.md): the commit and the import are refused.

**Test.** `SpareCopiesTest.aCommitUnderTheRootNeedsItsSpare` and `anEntryWithoutAFileIsImportedOnlyWithoutSpares`.
