# A merge's commit landed after it got `conflict`

Fixed. Listed as commits/03. Breaks C19.

**Found by** an independent model tester.

**How it showed.** A merge got `conflict` while deletion vectors were off. Once they were on again, a copy of the request landed.

**Cause.** Refusals lasted only under a client's key, which a merge's commit never read.

**Fix.** Its refusal lasts under the merge's id, the request's conditions and any key, for good, since a merge can stay open for longer than keys are kept.
With a key, so does the conflict for a missing result. The case without one is [a bug of its own](early-merge-commit-landed-later.md).

**Test.** `OneOutcomeTest.aMergeNeverLandsByARequestThatGotAConflict`.

**Cost.** A slot, and a row that is never dropped, for each refused merge.
