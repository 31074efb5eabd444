# One key opened two merges

Fixed. Listed as commits/04.

**Found by** an independent model tester.

**How it showed.** Two openings with one key and different conditions both succeeded.

**Cause.** The receipt was under a hash of the key and the request together.

**Fix.** An opening also leaves a receipt under its key alone. Another request with that key gets `bad_request`.

**Test.** `OneOutcomeTest.aKeyOpensOneMerge`. `MergeRulesTest` had expected the second merge, against the manual.

**Cost.** One more receipt for each keyed opening.
