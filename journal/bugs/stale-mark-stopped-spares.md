# A stale mark stopped the making of spares

Fixed.

**Found by** an independent model tester (`verification/finds/operator/63`).

**How it showed.** A write of `import --no-copies` landed twice. A later import without that option copied nothing, and Delta's `VACUUM` then took the rows.

**Cause.** One mark, which was created and deleted, said that the spares were complete.

**Fix.** [One rule for spares](../one-rule-for-spares.md): the log says it, and no import takes the mark's word.

**Test.** `SpareCopiesTest.anEarlierReleasesMarkDoesNotStopTheCopying`, and that script.
