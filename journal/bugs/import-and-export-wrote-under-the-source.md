# An import or export could write under the Delta table's folder

Fixed. Breaks D2.

**Found by** the author, by trying symbolic links against the overlap checks.

**How it showed.** An export went into the imported folder after that had been moved and replaced by a link. A refused
import left the store's folder inside the Delta table's.

**Cause.** The export compared a resolved path with the root as it was recorded. The import tested the store, by writing,
before it looked for an overlap. Other links were resolved or refused already.

**Fix.** The root is resolved again, and the overlap is checked first.

**Test.** `LogReplayTest.nothingIsWrittenUnderASourceThatALinkHasReplaced`.

**Cost.** None.
