# A backup by 0.4.0's command was confirmed although `--drop-earlier` had deleted its files

Fixed.

**Found by** a model tester.

**How it showed.** Both commands exited with 0. The old one's backup became the newest, and `recover` failed with `corrupt`. Later backups then went on in the dropped generation, and `--check` passed over the other.

**Cause.** The generation was only a new tag of the manifest, which 0.4.0 skips.

**Fix.** A manifest of any generation but the first is sealed in format 5. Release 0.4.0 reads the newest manifest just before it writes its own, and so refuses. Release 0.5.0 reads it.
In a folder where it has happened already, backups go on in the highest generation that a sound manifest states, and `--check` names those that strayed.

**Cost.** After `--drop-earlier`, 0.4.0 can neither back up into that folder nor recover from it. It could not recover from it before either.

**Test.** `DropEarlierTest.onlyTheFirstGenerationIsInAFormatThatRelease040Reads` and `aBackupThatRelease040HasLeftInADroppedGenerationBringsNoneBackThere`.
