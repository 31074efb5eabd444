# Vacuum left the versions of a dead file that a delete marker hid

Fixed.

**Found by** the independent test of [the fix that brought tombstones](new-file-under-a-dead-name.md), which caused it.

**How it showed.** In a versioned bucket, vacuum reported such a file as deleted and forgot it, while its versions kept their room.

**Cause.** Vacuum sends no delete for an absent file, since that could only hit a new one. A hidden file looks absent.

**Fix.** In a versioned bucket, vacuum lists the versions of absent files, orphans included, and deletes those that have any like other dead files. A process knows that the bucket keeps versions from the replies to its own writes and deletes.

**Test.** `VersionedBucketTest`: `vacuumDeletesTheVersionsOfADeadFileThatAMarkerHides` and `onlyANameThatHasVersionsIsHiddenAlsoBeforeTheFirstDelete`.

**Cost.** In a versioned bucket, about one listing for each path that has no version at all. None elsewhere.
