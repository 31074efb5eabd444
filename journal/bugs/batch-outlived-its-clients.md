# In an overload, the sequencer made commits whose clients had given up

Fixed.

**Found by** an independent model reviewer, by reading.

**How it showed.** A commit with two seconds left waited three at a follower, and was then made. No answer was wrong, but an overloaded sequencer spent its time on writes that nobody waited for.

**Cause.** The follower sealed the time left into the message before the commit queued for a batch. The sequencer deducted only its own wait.

**Fix.** A message that has queued for a quarter of a second is sealed again as it leaves, so the sequencer's existing check refuses it.

**Test.** `BatchesTest.aCommitWhoseTimeRanOutAtTheFollowerIsNotMade`.

**Cost.** A follower with a backlog encodes such commits twice.
