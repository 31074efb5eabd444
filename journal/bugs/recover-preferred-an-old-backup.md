# `recover` preferred an old backup to the table beside it

Fixed. Broke the promise to recover the table of that name.

**Found by** an independent tester of the operator's tools.

**How it showed.** A store held a table and an old backup of its name. `recover --from` that store succeeded with the backup.

**Cause.** `Sources` returned the first thing that it found.

**Fix.** It lists all candidates, and refuses unless there is one. Each has an address that `--from` takes.

**Test.** `RecoverySourcesTest.aStoreWithBothBackupsAndATableOfTheNameNamesBoth`.

**Cost.** None.
