# A file that vacuum deleted can be committed over a week later

Open. Breaks K7 and K8.

**Found by** the author of [the fix that brought tombstones](new-file-under-a-dead-name.md), by reading.

**How it shows.** A writer stores a file under a dead file's name just as vacuum deletes that name, and commits it after the tombstone has expired. The commit is accepted, and the file is missing. `verify --data` names it.

**Cause.** Tombstones are kept for one to two weeks.

**Considered, not tried.** Keeping them for good makes the metadata grow with every file ever deleted. Looking for every added file costs a request each, and refuses commits of paths whose files lie elsewhere or come later.

**Test.** `TombstonesTest.aNewFileThatVacuumDeletedUnderADeadNameIsRefusedHoweverLateItsCommit`, marked as a known bug.
