# A failed `stat` was taken for a lost slot

Fixed. Broke F4 and C18.

**Found by** an independent model tester (`verification/finds/core/11`).

**How it showed.** One `EIO` in a directory stopped a sound table for a moment, with advice to recover it.

**Cause.** `Files.isRegularFile` and `isDirectory` turn every error into false. An object's size and the list of folders used them.

**Fix.** Both read the attributes, and report a failure as the store's.

**Test.** `FailedStatTest`. A file changes places with a loop of symbolic links while its size is asked, and a folder's path is too long for a `stat`.

**Cost.** None.
