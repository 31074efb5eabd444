# A second import undid the table's own commits

Fixed. Listed as design/01. Breaks D3.

**Found by** an independent review of the design.

**How it showed.** After a commit with `--operation import`, the Delta import ran again, and removed every file that Delta's log lacked.

**Cause.** It knew its own commits by their label, which is free text.

**Fix.** The sequencer stores each commit's [kind and effect](../commit-effects.md), and only the import's own route gives the kind `import`.
A commit from before 0.4.0 counts as an import's only if it has the import's mark, or moved its epoch.

**Test.** `LogReplayTest.catchingUpIsRefusedOnceTheTableHasCommitsOfItsOwn`, and `CommitEffectTest.aLabelDecidesNothing`.

**Cost.** A table whose last catch-up was by 0.1.0, and whose version before that has expired, has neither proof and must be imported anew.
