# A commit that was dated before a freeze expired early

Fixed. Listed as log/08. Breaks K6, R5 and K7.

**Found by** the independent test of the log.

**How it showed.** A coordinator's machine stood still for 45 s, with a retention of 40 s. Six seconds after its next commit, the version before had expired and vacuum had deleted its file.

**Cause.** Both of a commit's clocks are carried on by the same machine, and a date is chosen before its slot is written. Reading the store's clock more often would not help a process that is paused between the two.

**Fix.** Before a version, a removal record or a run of keys counts as expired, the store is asked when it got that version's slot, and the later date counts. A copy of a store dates everything anew, so the store's dates count only if the log's first slot is older than the commit.

**Test.** `StoreDatesTest`: `aCommitThatStoodStillAfterItWasDatedEndsNothingEarly` and `copyingAStoreRevivesNoVersionAndSparesNoDeadFile`.

**Cost.** A search of the log and a request or two for each such decision. Commits ask nothing more. The time that `history` shows for such a commit, and by which it is found, is still the early one. A run of keys whose slot has been cleaned up is judged by its own date.
