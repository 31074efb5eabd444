# `recover --allow-missing` beside `--drop-earlier` published a table without most of its files

Fixed.

**Found by** a model tester.

**How it showed.** One of 600 files was lost, so the recovery needed the flag. A drop deleted its backup while it was copying. It counted each deleted copy as missing, and exited with 0 and 41 files. Without the flag, it called the sound folder `corrupt`.

**Cause.** Nothing told a file that was lost from one that had just been given up.

**Fix.** A recovery that lacks anything asks its source before it publishes or blames it, and gets `conflict` if the manifest is gone. A drop deletes manifests first.
The same holds for a table's own folder, whose vacuum ends the version in the log before it deletes a file.

**Test.** `DropEarlierTest.aRecoveryWhoseBackupIsDroppedMeanwhileIsRefusedAndCanBeRepeated` and `aRecoveryFromATableThatVacuumPassesMeanwhileIsRefused`.
