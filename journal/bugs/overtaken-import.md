# An overtaken import reported a version with later rows

Fixed.

**Found by** an independent model tester.

**How it showed.** "Version N holds Delta version M", when N held a later one.

**Cause.** The other import had raised the epoch, so this one's commit was skipped and was told the newest version.

**Fix.** The import reports a version only if that carries its own mark of the Delta log. Otherwise it ends with `conflict`.

**Test.** `LogReplayTest.anOvertakenImportReportsNoVersion`.

**Cost.** One look at the history.
