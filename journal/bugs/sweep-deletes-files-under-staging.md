# A merge or delete deleted users' files under `_staging/`

Fixed. Found after the list was made. Breaks B3 and W14.

**Found by** an independent test of the clients and row commands.

**How it showed.** A registered file in `_staging/batch-7/` was gone after a delete that matched nothing.

**Cause.** The sweep took each folder there for an ended merge's, and all in it for notes.

**Fix.** It deletes only the names that tasks give their notes.

**Test.** `MergeLeftoversTest.theFilesOfUsersStayEvenAmongTheNotes`.

**Cost.** None known.
