# A listener's checked exception skipped an action

Fixed. Listed as clients/17. Breaks J6.

**Found by** the independent test of the clients.

**How it showed.** `changes` returned normally, without the action for which the listener had thrown.

**Cause.** The exception was taken for a broken connection, and the next reply skipped the line that had been counted.

**Fix.** Every call of a caller's code inside a reply makes such an exception unchecked.

**Test.** `DoubtTest.aListenersCheckedExceptionReachesTheCaller`.

**Cost.** None.
