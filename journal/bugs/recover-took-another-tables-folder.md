# `recover` took another table's folder

Fixed. Broke the promise to recover the table of that name.

**Found by** an independent tester of the operator's tools.

**How it showed.** A copy of a store lacked `t~<id>/`. `recover t` succeeded with the rows of the table that had once been `t`.

**Cause.** `Sources` fell back on the folder of that name when the catalog's log was absent.

**Fix.** The catalog's log is the source even if it is absent, which is refused. Without a record, all folders of the name are candidates. A log that says it was renamed or replaced is taken only by its own path.

**Test.** `RecoverySourcesTest`.

**Cost.** None.
