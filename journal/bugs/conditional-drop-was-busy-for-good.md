# A conditional drop that lost a race got `busy` for good

Fixed. Broke the promise that a repeat gets the same conflict.

**Found by** an independent tester of the core.

**How it showed.** `verification/finds/core/10`: the first copy got `conflict`, and every repeat `busy`.

**Cause.** The first copy had been admitted, and repeats waited for its record.

**Fix.** A table that has passed the version can never take that seal, so the repeat conflicts.

**Test.** `NameRacesTest.aConditionalDropThatLostARaceKeepsItsConflict`.

**Cost.** None.
