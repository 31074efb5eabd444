# A spill that was cut short was blamed on the store

Fixed. Shown by `verification/finds/core/43`. Breaks F10 and K4.

**Found by** an independent model tester.

**How it showed.** A spill lost half its length while a commit was sorted. The commit got `corrupt`, with the advice to replace a table that was sound.

**Cause.** Only [failed checksums](damaged-spill-was-blamed-on-the-store.md) were told from damage to the store.

**Fix.** `Spill.read` knows how much was written, and reports a file that ends sooner as a fault of the local disk.

**Test.** `SpilledUploadTest.aSpillThatIsCutShortIsNoDamageToTheStore`.

**Cost.** None.
