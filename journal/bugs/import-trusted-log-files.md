# An import trusted an empty or rewritten log file

Fixed. Breaks D6.

**Found by** an independent model tester of the operator's tools, the rewritten file by reading.

**How it showed.** An empty commit file passed for a commit without actions. A file that was rewritten in another order between the two passes gave a removed file in place of a live one.

**Cause.** The second pass knows superseded actions by position, and Delta may store a checkpoint again.

**Fix.** An empty file is damage. Each pass takes a checksum of the keys in order, and the two must agree.

**Test.** `LogReplayTest.anEmptyCommitFileIsDamage` and `aLogFileThatIsRewrittenBetweenThePassesIsRefused`.

**Cost.** A CRC32C of each path in each pass. Not timed.
