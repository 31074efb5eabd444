# One small delete made a large commit of vectors stop all appends

Fixed. Listed as budgets/05. Breaks L8.

**Found by** an independent model tester.

**How it showed.** Beside a `byRow` commit of 5,000 long vectors, one delete in one of its files held every append for 8 to 20 s.

**Cause.** If a replaced entry had moved since the comparison, that was made again in the sequencer's turn.

**Fix.** A commit of more than 16 adds is sent back to compare again. Meanwhile it holds back the commits that name one of its files, so that they cannot overtake it for ever.

**Test.** `CommitEffectTest.anOvertakenCommitOfManyVectorsIsJoinedOutsideTheSequencersTurn`.

**Cost.** Writers of those very files wait for one comparison. A commit whose files are compacted six times in a row is still compared in its turn.
