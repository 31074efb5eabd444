# A small follower died of its sequencer's tails

Fixed. Listed as stress/14. Breaks B1 and L1.

**Found by** the author, by reading, and shown by the independent stress test.

**How it showed.** A 4 GiB sequencer's checkpoints fell behind on four tables. Its 256 MiB follower ended with `OutOfMemoryError`.

**Cause.** Only the sequencer's memory bounded the unfolded tail, and every follower held all of it.

**Fix.** A replay that meets a longer tail than its process would allow as the sequencer folds it into runs of its own, as it does around damage.
The process then takes the table over to publish that layout. So a table also opens on less memory than wrote it.

**Test.** `SmallFollowerTest`.

**Cost.** Among coordinators of unlike sizes, a table with a long tail moves to a small one. Coordinators of one size never reach the bound.

**Tried and failed.** A bound of twice the process's own: the follower still died. A replay's first state stays in memory beside the one that it builds.
