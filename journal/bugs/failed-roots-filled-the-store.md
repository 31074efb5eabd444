# While roots could not be written, the sequencer filled the store

Fixed. Broke K1.

**Found by** the author, and shown by an independent model tester.

**How it showed.** A store refused only the writes under `checkpoints/`. For 22 MiB of paths it held over 480 MiB of runs after 80 s, and went on growing without commits.

**Cause.** Each new attempt at a checkpoint stored its runs anew before it came to its root.

**Fix.** `FailedRoot` keeps the refused root, and no checkpoint begins until the store has taken that. The fault may lie with one name, so it is given up after a minute,
and then after twice as long each time, up to an hour.

**Test.** `MissedCheckpointsTest.whileRootsCannotBeWrittenNoRunIsStoredAgain`.

**Cost.** If only one root's name is refused, checkpoints pause for a minute, and commits stop once they are far ahead.
