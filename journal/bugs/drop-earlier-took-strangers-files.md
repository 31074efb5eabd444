# `backup --drop-earlier` deleted files that no backup wrote

Fixed. A loss outside the table.

**Found by** a model tester.

**How it showed.** The backups' folder held another tool's `data/2026-12-01/dump.parquet` and `data/0101/0110/…`. The drop deleted both, and exited with 0.

**Cause.** It took any folder of hexadecimal digits and dashes under `data/` for one of copies.

**Fix.** Copies lie in folders that are numbered from 0 without a gap, or that have format 3's 16 digits, and only those are deleted. A first backup refuses a folder that has such a name already, or a low number that copies could reach.
It then saves an empty index, by which the repeat of a killed first backup knows that the copies are its own. Those of an earlier release are known by their originals: a first version refused them.

Deleting only what an index names was no way: a killed attempt leaves copies that none does, and they may hold erased rows.

**What is left.** Files that somebody puts into `data/0` or its successors after the first backup, or before a first backup by an earlier release, count as copies.

**Test.** `DropEarlierTest.nothingOfTheEarlierBackupsStaysAndLaterOnesCopyOnlyWhatIsNew` and `aFirstBackupRefusesAFolderWhoseFilesADropCouldTake`.

**The fix left copies at first.** A model tester killed 0.5.0's drop after it had deleted `data/0`. Later drops stopped at that gap and exited with 0, while `data/1` kept its copies. A drop now fails if a low-numbered folder remains, and names it (`DropEarlierTest.copiesBehindAGapInTheNumbersAreNamed`).
