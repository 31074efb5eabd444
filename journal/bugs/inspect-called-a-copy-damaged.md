# `inspect` called the sound second copy of a tombstone damaged

Fixed. Not listed before.

**Found by** the author, on giving the sample table a tombstone.

**How it showed.** For an object that ends in `-copy`, it said `corrupt`, and to restore it from a backup.

**Cause.** It told runs from other objects by the end of their names, and did not know this one.

**Fix.** Such a copy is printed as the run that it is.

**Test.** `StoredTablesTest.theSampleThatThisReleaseWritesHasEveryKindOfObject`.

**Cost.** None.
