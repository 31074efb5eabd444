# A stale mark stopped the making of spares

Open.

**Found by** an independent model tester (`verification/finds/operator/63`).

**How it showed.** A write of `import --no-copies` landed twice. A later import without that option copied nothing, and Delta's `VACUUM` then took the rows.

**Cause.** One mark, which was created and deleted, said that the spares were complete.

**Left to try.** Tie the mark to a version.

**Test.** Only that script, which CI does not run.
