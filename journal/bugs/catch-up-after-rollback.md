# A catch-up did not notice that the Delta log had been rolled back

Fixed. Listed as formats/14. Breaks D2, D3.

**Found by** the independent test of other formats.

**How it showed.** After the log was put back from a backup and written on, the table held a row that Delta had undone
and lacked a new one.

**Cause.** Only the number of the imported version was recorded.

**Fix.** The import's commit has a `LogMark` as its author: the name, length and checksum of the newest log file. If
that file is gone or differs, or there is no mark, the whole log is replayed.

**Test.** `LogReplayTest.catchingUpFollowsALogThatWasRolledBackAndWrittenAnew`.

**Cost.** One log file is read twice more. The first catch-up of an older import replays the whole log, which also
renews its statistics.
