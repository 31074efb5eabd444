# A file that vacuum had deleted could be committed over a week later

Fixed. Breaks K7 and K8. Old tombstones have since been [replaced by a look for the file](../forgetting-vacuumed-paths.md), which also ends the limit below.

**Found by** the author of [the fix that brought tombstones](new-file-under-a-dead-name.md), by reading.

**How it showed.** A writer stored a file under a dead file's name just as vacuum deleted that name, and committed it after the tombstone had expired. The commit was accepted, and the file was missing. `verify --data` names such a file.

**Cause.** Tombstones were kept for one to two weeks.

**Fix.** They are kept for good, and merge across weeks. An add is refused only if a tombstone has its path and the store has no file, so paths whose files lie elsewhere are accepted as before.
So that commits do not slow down with the table's age, the two questions change places once the tombstones that are over a week old outgrow the memory cache: a commit of up to 1,000 adds
looks for its files first, and searches only if one is absent.

**Limit.** A tombstone of which both copies are lost is dropped once it is over a week old, since no add without a file is accepted while it stays.

**Test.** `TombstonesTest`: `aNewFileThatVacuumDeletedUnderADeadNameIsRefusedHoweverLateItsCommit` and `oldTombstonesThatOutgrowTheCacheAreSearchedOnlyForAddsWithoutAFile`.

**Cost.** The store keeps each deleted path twice, compressed, for good. Each vacuum asks for the copy of each of their objects. Past the size above, each added file costs a request before its commit,
and a commit of more adds, or of paths without files, searches one more run for each 8 to 16 million deleted files. The format is unchanged.

**Considered.** Trusting an add's modification time, which writers may leave out or make up. A filter in place of the paths, whose false hits would refuse files that lie elsewhere.
