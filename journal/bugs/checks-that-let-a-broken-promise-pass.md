# The fault check let hangs, causeless failures and late expiry pass

Fixed, except that the build does not judge the 3 s.

**Found by** the review of the tests.

**How it showed.** By reading. `PromisesTest` excused every outage, and a command that hung for five minutes was filed
as one. Any command could end in a conflict, `busy` or an unknown outcome. An expired version could be served for twice
the retention. The build ran neither S3 nor partitions. Four checks had been loosened after a failure.

**Cause.** The rules were written to pass on a slow machine, and excused more than slowness.

**Fix.** A command that never ends, or a wait of 30 s, breaks a promise of its own, which fails the build. A conflict
needs a rival rewrite or a backdated note, and `busy` or an unknown outcome needs a minute of trying that met a fault, or the loss of all
coordinators. A version must expire within the two seconds that the promises allow. The build also runs the check on
MinIO with partitions, where it may make a network namespace. Of the loosened checks: a repeated opening of a merge must
answer with the first attempt's merge, so it cannot be the newest, but it now counts only from an attempt that was not
refused (d540f01, 1f65e85). The simulation no longer excuses permanent damage, for which b06e080 had weakened the
promise, and its outsiders outlive a power cut of the store again (3b07412). `IoSchedulingTest` keeps its looser bound
of one hedge in three calls, which was one in ten before cc9ae2a: that is the chosen policy and no promise, and the same
commit added a bound on the tail.

**Test.** `JudgeTest` and `RowRulesTest` give the judge a history that breaks each new rule.

**Cost.** About four minutes of the build. The new run needs cores: at a load of 185 on 22 it failed, with a wait of 49
s after all coordinators had restarted, which is the open bug of starved coordinators. The limit was left as it is.

**Tried and failed.** Excusing `busy` during any fault. An independent review pointed out that faults cover nearly the
whole run.
