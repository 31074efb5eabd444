# Commits with `readVersion` killed the sequencer of a large table

Fixed. Listed as stress/06. Breaks B1.

**Found by** the independent stress test.

**How it showed.** 300 one-file commits on 57M files ended a 1 GiB sequencer with `OutOfMemoryError`.

**Cause.** Each kept a bit for every row that it had read, and nothing counted those.

**Fix.** A check takes its most from an allowance of a sixth of the cache before it plans, and keeps its real size until
its commit is answered. Others wait in order, and get `busy` after 10 s.

**Test.** `CommitRulesTest.aCommitThatStatesAReadWaitsForTheMemoryOfItsCheckAndGivesItBack`.

**Cost.** Such a commit holds its place in the lane while it waits for the log. They took a slot each before, so the
rate is bound as it was.
