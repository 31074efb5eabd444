# A Delta catch-up committed a copy that vacuum had just deleted

Fixed.

**Found by** the independent test of [the fix that brought tombstones](new-file-under-a-dead-name.md).

**How it showed.** Delta went back to an earlier deletion vector. The catch-up reused its old copy of that file, a vacuum deleted the copy, and the commit then listed a missing file.

**Cause.** Imports skipped the tombstones, although such copies lie in the table's own folder.

**Fix.** `VacuumCheck` passes over only the adds that lie under the root, in any commit.

**Test.** `TombstonesTest.anImportCannotAddADeletedFileOfTheTablesFolderButCanAddItsNamesakeUnderTheRoot`.

**Cost.** That catch-up ends with `conflict`. The next one copies the file again.
