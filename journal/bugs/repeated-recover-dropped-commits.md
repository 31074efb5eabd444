# Repeating a killed `recover --replace` dropped the commits made since

Fixed. Broke the durability of commits.

**Found by** an independent tester of the operator's tools.

**How it showed.** The command was killed before its last reply, and writers went on. Run again, it replaced the recovered table.

**Cause.** With `--replace`, nothing looked at where the table had come from.

**Fix.** A table that came from the same copy, or from a run that never heard its outcome, is replaced only while it has had no commit, unless `--discard` names its id ([why](../backup.md#a-repeat-or-a-new-recovery)).

**Test.** `ReplacedCommitsTest`, `BackupModelTest`. The fault check now answers this refusal with `--discard`, and its judge accepts it only if it names a recovered table that held the name.

**Cost.** A second rollback to the same backup needs `--discard`.
