# A table whose store hung stalled every change feed

Fixed. Not listed. Breaks R11.

**Found by** the independent test of the core.

**How it showed.** With three hung tables that each had a follower, a healthy table's follower with `wait=5` heard of a commit after 21 to 29 s.

**Cause.** One thread asked each followed table for its newest version in turn, and also enforced the deadlines.

**Fix.** That thread now only enforces deadlines. `TableLooks` runs the looks, one at a time for each table. They share one thread while
they are quick, and get more when some stall. Tables whose last look took over a second have threads of their own.

**Test.** `VersionWatchTest` and `TableLooksTest`.

**Cost.** While tables hang, up to a quarter more threads than the `reads` lane has places. If more followed tables than it has places begin to
hang at once, others hear of commits late, though by their deadline, until those looks have timed out once.
