# A quiet Java client waited 20 s at a frozen coordinator, though its other one was healthy

Fixed. Breaks J8 and F1.

**Found by** the independent test of the core.

**How it showed.** Between two commits of a client, one coordinator was restarted and then the other was frozen. The next commit took 20 s.

**Cause.** The client counted both as down. It tests one avoided coordinator for each request, and spent that test on the frozen one.
With no alternative known, it gave each of two probes 10 s. Besides, the test is a read of the table that was opened last, so if that
table was corrupt, no avoided coordinator was ever trusted again.

**Fix.** While a caller waits at a coordinator whose probe has gone unanswered for 0.3 s, and all others count as down, those are asked
for `/health`. One that answers counts as slow, which makes it an alternative. That needs no table. The answer `corrupt` passes the test
of an avoided coordinator.

**Test.** `FailoverTest.aCallerAtAFrozenCoordinatorFindsOneThatHasComeBackUnnoticed` and `aCorruptTableDoesNotKeepACoordinatorAvoided`.

**Cost.** At most one `/health` a second to each other coordinator, only while a caller is stranded. As before, a coordinator that answers
`busy` for the table opened last stays avoided while another serves.
