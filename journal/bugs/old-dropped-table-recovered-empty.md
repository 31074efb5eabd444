# A table that format 1 or 2 had dropped was recovered empty

Fixed. Broke the promise to recover dropped tables of any format.

**Found by** an independent tester of the operator's tools.

**How it showed.** `recover` was refused, and with `--version` it succeeded with no file.

**Cause.** Such a drop clears the files and takes no version, and the log's end was taken for that version.

**Fix.** `StoredLog` replays up to the commit.

**Test.** `RecoverySourcesTest.aTableThatAnEarlierFormatDroppedComesBackWithItsFiles`.

**Cost.** None.
