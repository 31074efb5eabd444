# Live files under `_staging/` were taken for notes

Fixed. Listed as admin/28. Breaks B3.

**Found by** an independent model tester.

**How it showed.** A `delete` that matched nothing removed the registered file `_staging/monday/counts-1`, and vacuum advised deleting `_staging/write-0001.parquet`.

**Cause.** Notes are deleted by name, and commits could add the same names. [An earlier fix](sweep-deletes-files-under-staging.md) had only narrowed the names.

**Fix.** `NoteNames` defines the names once. Each holds a merge's id or a UUID. The sweep and vacuum take nothing else for a note, and a commit of such a name is refused.

**Test.** `MergeLeftoversTest.liveFilesWithNamesLikeNotesStayAndTheNamesOfNotesCannotBeCommitted`.

**Cost.** One comparison of a byte for each committed path.

**Not chosen.** Refusing all of `_staging/` would stop writers that are right today. Moving the notes under `_ledgerline/` would make writers need access to the log's folder.
