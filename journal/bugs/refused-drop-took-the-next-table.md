# A keyed drop or rename that got `not_found` took the next table

Fixed. Broke the promise that a repeat gets the first copy's answer.

**Found by** two independent testers.

**How it showed.** `verification/finds/operator/03` and `core/02`: a drop got 404, the table was created, and a second copy of the drop ended it. In `core/13`, the repeat of a conflict got 404 once its table had gone.

**Cause.** Only a conflict was stored as a decision.

**Fix.** Whether the request met its table is one too, for its key and the id that it states. A stored conflict goes before `not_found`.

**Test.** `RefusedNameChangesTest`, `NameRacesTest.aConflictOutlastsItsTable`.

**Cost.** One more write for a keyed drop or rename.
