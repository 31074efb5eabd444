# One bad path in a writer's note stopped the removal of orphans

Fixed. Breaks K8.

**Found by** the author, by reading.

**How it showed.** In a test, a note under `_staging/` listed a path that no commit may name, such as one of over 1,024 bytes.
Once it was a day old, every vacuum ended with `bad_request`, and no later note was reached.

**Cause.** Writers note their paths before the log has checked them. Vacuum handed them all to the checks of a commit.

**Fix.** Vacuum passes over such a path with a warning, and deletes the note as usual.

**Test.** `OrphansTest.aNotedPathThatNoCommitCouldNameStopsNoVacuum`.

**Cost.** A file that was stored under such a path stays, and the warning names it.
